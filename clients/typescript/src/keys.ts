import { ed25519 } from "@noble/curves/ed25519.js";
import { schnorr } from "@noble/curves/secp256k1.js";
import { hex } from "@scure/base";
import { HDKey } from "@scure/bip32";
import { mnemonicToSeedSync } from "@scure/bip39";
import { p2tr } from "@scure/btc-signer";
import { taprootTweakPrivKey } from "@scure/btc-signer/utils.js";
import { FerryError } from "./errors.ts";
import { type Answer, inBulk, type StartWorker } from "./keelchain/bulk.ts";
import { type FirstKey, firstKeyOf, TEST_VERSIONS } from "./keelchain/descriptors.ts";
import { addressOf } from "./keelchain/scripts.ts";
import type { Spent } from "./keelchain/sighash.ts";
import { needsOf } from "./needs.ts";
import type { Hex } from "./types.ts";
import { mnemonicIn } from "./words.ts";

export { newMnemonic } from "./needs.ts";

/** BIP 86's first account, so that any Bitcoin wallet with the mnemonic sees the same coins. */
const KEELCHAIN_ACCOUNT = "86'/1'/0'";
/** The secret at this path seeds the account's ed25519 key. */
const QUAY_PATH = "m/7829'/0'";

/** One user's keys on both ledgers: the same that `ferry wallet` derives. */
export class Keys {
  /** The Quay account's id. {@link Wallet.account} is how people write it. */
  readonly accountKey: Hex;
  /** The Keelchain key, which also takes deposits back. */
  readonly refundKey: Hex;
  /** The user's plain Keelchain address. */
  readonly address: string;
  /** Describes the wallet whose first address that is. */
  readonly descriptor: string;
  /** Where that wallet finds the key. */
  readonly origin: FirstKey["origin"];
  /** False if an outside wallet has the Keelchain key. */
  readonly canSign: boolean;
  readonly #publicKey: Hex;
  readonly #accountSeed: Uint8Array;
  readonly #keelchainSecret: Uint8Array | null;
  #tweakedSecret?: Uint8Array;

  private constructor(master: HDKey, signer?: string, accountKey?: Hex) {
    const account = master.derive(`m/${KEELCHAIN_ACCOUNT}`);
    const fingerprint = master.fingerprint.toString(16).padStart(8, "0");
    const own = `tr([${fingerprint}/${KEELCHAIN_ACCOUNT}]${account.publicExtendedKey}/0/*)`;
    const { descriptor, key, origin } = firstKeyOf(signer ?? own);
    [this.descriptor, this.origin, this.canSign] = [descriptor, origin, signer === undefined];
    // A key that comes from a seed has its secret.
    this.#accountSeed = master.derive(QUAY_PATH).privateKey!;
    this.#keelchainSecret = this.canSign ? account.derive("m/0/0").privateKey! : null;
    this.#publicKey = hex.encode(ed25519.getPublicKey(this.#accountSeed));
    this.accountKey = accountKey ?? this.#publicKey;
    if (!/^[0-9a-f]{64}$/.test(this.accountKey)) {
      throw new FerryError("give the account's id as keyOf returns it");
    }
    this.refundKey = hex.encode(key);
    this.address = addressOf(p2tr(key).script);
  }

  /**
   * With `signer`, an outside wallet's descriptor, the words give only the key on Quay. With
   * `accountKey`, that key acts for another account, whose policy must name it. It throws if the words
   * were made for either, and that is left out.
   */
  static fromMnemonic(words: string, signer?: string, accountKey?: Hex): Keys {
    const mnemonic = mnemonicIn(words);
    const needs = needsOf(mnemonic);
    if (needs.account && accountKey === undefined)
      throw new FerryError(
        "those words are a key that acts for another account, which must be named",
      );
    if (needs.signer && signer === undefined)
      throw new FerryError(
        "those words were made for a hardware wallet, so give its descriptor too",
      );
    const master = HDKey.fromMasterSeed(mnemonicToSeedSync(mnemonic), TEST_VERSIONS);
    return new Keys(master, signer, accountKey);
  }

  /** The key that signs on Quay. */
  get publicKey(): Hex {
    return this.#publicKey;
  }

  signForQuay(message: Uint8Array): Uint8Array {
    return ed25519.sign(message, this.#accountSeed);
  }

  /** Spends a coin at `address`. */
  signPayment(sighash: Uint8Array): Uint8Array {
    return schnorr.sign(sighash, this.#paymentSecret());
  }

  /** Spends many such coins, in a worker. */
  signPayments(unsigned: Uint8Array, spent: Spent[], start?: StartWorker): Promise<Answer<"sign">> {
    return inBulk(
      { name: "sign", given: { unsigned, spent, secret: this.#paymentSecret() } },
      start,
    );
  }

  /** Spends a deposit by its refund leaf. */
  signRefund(sighash: Uint8Array): Uint8Array {
    return schnorr.sign(sighash, this.#secret());
  }

  #paymentSecret(): Uint8Array {
    return (this.#tweakedSecret ??= taprootTweakPrivKey(this.#secret()));
  }

  #secret(): Uint8Array {
    if (this.#keelchainSecret) return this.#keelchainSecret;
    throw new FerryError("an outside wallet has the Keelchain key, so have it sign a PSBT");
  }
}
