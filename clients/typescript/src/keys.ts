import { ed25519 } from "@noble/curves/ed25519.js";
import { schnorr } from "@noble/curves/secp256k1.js";
import { hex } from "@scure/base";
import { HDKey } from "@scure/bip32";
import { mnemonicToSeedSync } from "@scure/bip39";
import { p2tr } from "@scure/btc-signer";
import { taprootTweakPrivKey } from "@scure/btc-signer/utils.js";
import { FerryError } from "./errors.ts";
import { type Answer, inBulk, type StartWorker } from "./keelchain/bulk.ts";
import { type FirstKey, firstKeyOf, TEST_VERSIONS, withChecksum } from "./keelchain/descriptors.ts";
import { FIRST, Keychain, type Place } from "./keelchain/keychain.ts";
import { addressOf } from "./keelchain/scripts.ts";
import type { Spent } from "./keelchain/sighash.ts";
import { needsOf } from "./needs.ts";
import { mapPaced } from "./pacing.ts";
import { blob, digest } from "./quay/codec.ts";
import type { Hex } from "./types.ts";
import { mnemonicIn } from "./words.ts";

export { newMnemonic } from "./needs.ts";

/** How many accounts one set of words has. A search for them looks at all, so it can miss none. */
export const ACCOUNTS_MAX = 10;

/** BIP 86's accounts, so that any Bitcoin wallet with the mnemonic sees the same coins. */
const KEELCHAIN_PATH = "86'/1'";
/** The secret at an account's number under this path seeds its ed25519 key. */
const QUAY_PATH = "7829'";

/** One account's keys on both ledgers: the same that `ferry wallet` derives. */
export class Keys {
  /** The Quay account's id. {@link Wallet.account} is how people write it. */
  readonly accountKey: Hex;
  /** The first Keelchain key, which also takes deposits back. */
  readonly refundKey: Hex;
  /** That key's address, which Quay links to the account. `wallet.addresses` gives fresh ones. */
  readonly address: string;
  /** Describes the receiving addresses, of which that is the first. */
  readonly descriptor: string;
  /** Describes the addresses for change, unless an outside wallet has the keys. */
  readonly changeDescriptor?: string;
  /** Where that wallet finds the first key. */
  readonly origin: FirstKey["origin"];
  /** False if an outside wallet has the Keelchain keys. */
  readonly canSign: boolean;
  readonly #first: FirstKey;
  readonly #master: HDKey;
  readonly #publicKey: Hex;
  readonly #accountSeed: Uint8Array;
  /** The parents of the receiving keys and of the keys for change. */
  readonly #secretChains: HDKey[];
  /** By script. */
  readonly #tweakedSecrets = new Map<Hex, Uint8Array>();
  #keychain?: Keychain;

  private constructor(
    master: HDKey,
    /** Which of its words' accounts this is. */
    readonly number: number,
    signer?: string,
    accountKey?: Hex,
  ) {
    const path = `${KEELCHAIN_PATH}/${number}'`;
    const account = master.derive(`m/${path}`);
    const fingerprint = master.fingerprint.toString(16).padStart(8, "0");
    const own = (chain: number) =>
      `tr([${fingerprint}/${path}]${account.publicExtendedKey}/${chain}/*)`;
    [this.#master, this.#first] = [master, firstKeyOf(signer ?? own(0))];
    const { descriptor, key, origin } = this.#first;
    [this.descriptor, this.origin, this.canSign] = [descriptor, origin, signer === undefined];
    if (this.canSign) this.changeDescriptor = withChecksum(own(1));
    // A key that comes from a seed has its secret.
    this.#accountSeed = master.derive(`m/${QUAY_PATH}/${number}'`).privateKey!;
    this.#secretChains = this.canSign ? [0, 1].map((chain) => account.deriveChild(chain)) : [];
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
    return new Keys(master, 0, signer, accountKey);
  }

  /** Words with an outside signer, or that act for another account, have only the one account. */
  get hasSiblings(): boolean {
    return this.canSign && this.accountKey === this.#publicKey;
  }

  /** The keys of the same words' account with this number. `bridge.accountsOf` finds those in use. */
  sibling(number: number): Keys {
    if (number === this.number) return this;
    if (!this.hasSiblings) throw new FerryError("these words have only the account with number 0");
    if (!Number.isInteger(number) || number < 0 || number >= ACCOUNTS_MAX)
      throw new FerryError(`an account's number is from 0 to ${ACCOUNTS_MAX - 1}`);
    return new Keys(this.#master, number);
  }

  /** All of the account's Keelchain addresses. */
  get keychain(): Keychain {
    return (this.#keychain ??= new Keychain(this.#first, this.changeDescriptor));
  }

  /** The key that signs on Quay. */
  get publicKey(): Hex {
    return this.#publicKey;
  }

  signForQuay(message: Uint8Array): Uint8Array {
    return ed25519.sign(message, this.#accountSeed);
  }

  /** Spends a coin with this script, or else one at `address`. */
  signPayment(sighash: Uint8Array, script?: Uint8Array): Uint8Array {
    return schnorr.sign(sighash, this.#paymentSecret(script));
  }

  /** Spends many coins, in a worker. */
  async signPayments(
    unsigned: Uint8Array,
    spent: Spent[],
    start?: StartWorker,
  ): Promise<Answer<"sign">> {
    const secrets = await mapPaced(spent, ({ script }) => this.#paymentSecret(script));
    return inBulk({ name: "sign", given: { unsigned, spent, secrets } }, start);
  }

  /** The secret of the swap that this wallet makes with these encoded terms. */
  swapSecret(terms: Uint8Array): Hex {
    return hex.encode(digest("wallet/swap-secret", blob(this.#secretAt(FIRST)), terms));
  }

  /** Spends a deposit by its refund leaf, or a swap's output by either leaf. */
  signRefund(sighash: Uint8Array): Uint8Array {
    return schnorr.sign(sighash, this.#secretAt(FIRST));
  }

  #paymentSecret(script?: Uint8Array): Uint8Array {
    const name = script ? hex.encode(script) : this.keychain.entryAt(FIRST).script;
    const place = this.keychain.placeOf(name);
    if (!place) throw new FerryError("that coin is not at one of this wallet's addresses");
    const secret = this.#tweakedSecrets.get(name) ?? taprootTweakPrivKey(this.#secretAt(place));
    this.#tweakedSecrets.set(name, secret);
    return secret;
  }

  #secretAt({ chain, index }: Place): Uint8Array {
    if (this.canSign) return this.#secretChains[chain]!.deriveChild(index).privateKey!;
    throw new FerryError("an outside wallet has the Keelchain key, so have it sign a PSBT");
  }
}
