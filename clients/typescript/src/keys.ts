import { ed25519 } from "@noble/curves/ed25519.js";
import { schnorr } from "@noble/curves/secp256k1.js";
import { hex } from "@scure/base";
import { HDKey } from "@scure/bip32";
import { generateMnemonic, mnemonicToSeedSync, validateMnemonic } from "@scure/bip39";
import { wordlist } from "@scure/bip39/wordlists/english.js";
import { p2tr } from "@scure/btc-signer";
import { taprootTweakPrivKey } from "@scure/btc-signer/utils.js";
import { FerryError } from "./errors.ts";
import { addressOf } from "./keelchain/scripts.ts";
import type { Hex } from "./types.ts";

/** BIP 86's first address, so that any Bitcoin wallet with the mnemonic sees the same coins. */
const KEELCHAIN_PATH = "m/86'/1'/0'/0/0";
/** The secret at this path seeds the account's ed25519 key. */
const QUAY_PATH = "m/7829'/0'";

/** Twelve new words. */
export function newMnemonic(): string {
  return generateMnemonic(wordlist, 128);
}

/** One user's keys on both ledgers: the same that `ferry wallet` derives. */
export class Keys {
  /** The Quay account's public key. {@link Wallet.account} is how people write it. */
  readonly accountKey: Hex;
  /** The Keelchain key, which also takes deposits back. */
  readonly refundKey: Hex;
  /** The user's plain Keelchain address. */
  readonly address: string;
  readonly #accountSeed: Uint8Array;
  readonly #keelchainSecret: Uint8Array;

  private constructor(master: HDKey) {
    // A key that comes from a seed has its secret.
    this.#accountSeed = master.derive(QUAY_PATH).privateKey!;
    this.#keelchainSecret = master.derive(KEELCHAIN_PATH).privateKey!;
    this.accountKey = hex.encode(ed25519.getPublicKey(this.#accountSeed));
    const key = schnorr.getPublicKey(this.#keelchainSecret);
    this.refundKey = hex.encode(key);
    this.address = addressOf(p2tr(key).script);
  }

  static fromMnemonic(words: string): Keys {
    const mnemonic = words.trim().toLowerCase().split(/\s+/).join(" ");
    if (!validateMnemonic(mnemonic, wordlist)) {
      throw new FerryError("those words are not a mnemonic: check their spelling and order");
    }
    return new Keys(HDKey.fromMasterSeed(mnemonicToSeedSync(mnemonic)));
  }

  signForQuay(message: Uint8Array): Uint8Array {
    return ed25519.sign(message, this.#accountSeed);
  }

  /** Spends a coin at `address`. */
  signPayment(sighash: Uint8Array): Uint8Array {
    return schnorr.sign(sighash, taprootTweakPrivKey(this.#keelchainSecret));
  }

  /** Spends a deposit by its refund leaf. */
  signRefund(sighash: Uint8Array): Uint8Array {
    return schnorr.sign(sighash, this.#keelchainSecret);
  }
}
