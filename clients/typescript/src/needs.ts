// Words that say what else their wallet needs to be restored, as in `needs.rs` of `ferry wallet`.
// A wallet that acts for another account, or has an outside signer, gets 15 words of BIP 39: 128
// random bits, and then 32 bits of a hash of those and of what is needed.

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { entropyToMnemonic, mnemonicToEntropy } from "@scure/bip39";
import { wordlist } from "@scure/bip39/wordlists/english.js";
import { equalBytes } from "@scure/btc-signer/utils.js";

const [SECRET_BYTES, TAG_BYTES] = [16, 4];

export interface Needs {
  /** The key acts for an account other than its own. */
  account?: boolean;
  /** An outside wallet has the Keelchain key. */
  signer?: boolean;
}

function tagOf({ account, signer }: Needs, secret: Uint8Array): Uint8Array {
  const flags = Uint8Array.of((account ? 1 : 0) | (signer ? 2 : 0));
  return sha256(concatBytes(utf8ToBytes("ferrybridge/needs"), secret, flags)).slice(0, TAG_BYTES);
}

/** Twelve new words, or fifteen that can't be opened without what they need. */
export function newMnemonic(needs: Needs = {}): string {
  const secret = randomBytes(SECRET_BYTES);
  const isPlain = !needs.account && !needs.signer;
  return entropyToMnemonic(isPlain ? secret : concatBytes(secret, tagOf(needs, secret)), wordlist);
}

/** What a mnemonic says that it needs. Words from elsewhere, or of an earlier release, say nothing. */
export function needsOf(mnemonic: string): Needs {
  const entropy = mnemonicToEntropy(mnemonic, wordlist);
  const [secret, tag] = [entropy.slice(0, SECRET_BYTES), entropy.slice(SECRET_BYTES)];
  const kinds = [{ account: true }, { signer: true }, { account: true, signer: true }];
  return kinds.find((needs) => equalBytes(tagOf(needs, secret), tag)) ?? {};
}
