// How people write a Quay account: in bech32m (BIP 350), so that a typo is refused and not paid.
// Signed requests and proofs hold the bare key, as a transaction holds a script.

import { ed25519 } from "@noble/curves/ed25519.js";
import { bech32m, hex } from "@scure/base";
import { FerryError } from "./errors.ts";
import { raw32 } from "./quay/codec.ts";
import type { Hex, Network } from "./types.ts";

type Kind = Pick<Network, "devnet">;

const prefixOf = ({ devnet }: Kind) => (devnet ? "tquay" : "quay");

/** The kind of network that an account or an invoice says that it is for. */
export const kindOf = (text: string): Kind => ({ devnet: /^t/i.test(text) });

/** The account of an ed25519 key. */
export function accountOf(key: Hex, network: Kind): string {
  return bech32m.encode(prefixOf(network), bech32m.toWords(raw32(key)));
}

/** The key in an account. Throws if it is mistyped, for another kind of network, or not one person's. */
export function keyOf(account: string, network: Kind): Hex {
  const key = accountBytes(account, network);
  // All zeros, for one, is a key that anyone can sign for.
  if (!ed25519.utils.isValidPublicKey(key) || ed25519.Point.fromBytes(key, true).isSmallOrder()) {
    throw new FerryError("nobody can own that account: check where it came from");
  }
  return hex.encode(key);
}

/** As {@link keyOf}, for an account that is not to be paid: whether anybody can own it is slow to check. */
export function accountBytes(account: string, network: Kind): Uint8Array {
  const start = `${prefixOf(network)}1`;
  if (!/^t?quay1/i.test(account)) {
    throw new FerryError(`that is not a Quay account, which begins with ${start}`);
  }
  const words = bech32m.decodeUnsafe(account)?.words;
  const key = words && bech32m.fromWordsUnsafe(words);
  if (!key || key.length !== 32) {
    throw new FerryError("that Quay account is mistyped: a character is wrong, missing or extra");
  }
  if (accountOf(hex.encode(key), network) !== account.toLowerCase()) {
    throw new FerryError(`that account is for another network: this one's begin with ${start}`);
  }
  return key;
}
