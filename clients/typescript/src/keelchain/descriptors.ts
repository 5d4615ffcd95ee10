// Output descriptors (BIP 380, 386 and 389), by which wallets tell each other of their keys.

import { HDKey } from "@scure/bip32";
import { bip32Path } from "@scure/btc-signer";
import { FerryError } from "../errors.ts";

/** The version bytes of a `tprv` and a `tpub`. */
export const TEST_VERSIONS = { private: 0x04358394, public: 0x043587cf };

const INPUT_CHARACTERS =
  "0123456789()[],'/*abcdefgh@:$%{}IJKLMNOPQRSTUVWXYZ&+-.;<=>?!^_|~ijklmnopqrstuvwxyzABCDEFGH`#\"\\ ";
const CHECKSUM_CHARACTERS = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";
const GENERATOR = [0xf5dee51989n, 0xa9fdca3312n, 0x1bab10e32dn, 0x3706b1677an, 0x644d626ffdn];
const SINGLE_KEY =
  /^tr\((?:\[([0-9a-fA-F]{8})((?:\/\d+['h]?)*)\])?(tpub\w+)((?:\/\d+)*(?:\/<\d+(?:;\d+)+>(?:\/\d+)*)?(?:\/\*)?)\)$/;

/** The first receiving key of a single-key taproot wallet, and where that wallet finds it. */
export interface FirstKey {
  descriptor: string;
  key: Uint8Array;
  origin: { fingerprint: number; path: number[] };
}

export function firstKeyOf(text: string): FirstKey {
  const [body = "", ...checksums] = text.trim().split("#");
  const [, fingerprint, toKey = "", xpub = "", fromKey = ""] = body.match(SINGLE_KEY) ?? [];
  try {
    const descriptor = withChecksum(body);
    const first = fromKey.replace(/<(\d+).*>/, "$1").replace("*", "0");
    const parent = HDKey.fromExtendedKey(xpub, TEST_VERSIONS);
    // A key that is derived from a public one has its point.
    const point = parent.derive(`m${first}`).publicKey!;
    const origin = {
      fingerprint: fingerprint ? parseInt(fingerprint, 16) : parent.fingerprint,
      path: bip32Path(`m${toKey.replaceAll("h", "'")}${first}`),
    };
    if (checksums.length === 0 || descriptor === text.trim()) {
      return { descriptor, key: point.slice(1), origin };
    }
  } catch {
    // Every way of being wrong gets the same advice.
  }
  throw new FerryError(
    "that is not a single-key taproot descriptor for a test network, such as " +
      "tr([fingerprint/86h/1h/0h]tpub…/0/*), or its checksum is wrong",
  );
}

/** The parent of a wildcard's keys, and where its wallet finds that. */
export interface Chain {
  parent: HDKey;
  origin: FirstKey["origin"];
}

/** A good descriptor's chains: none without a wildcard, and one for each path of a multipath key. */
export function chainsOf(descriptor: string): Chain[] {
  const [, , toKey = "", xpub = "", fromKey = ""] = descriptor.split("#")[0]!.match(SINGLE_KEY)!;
  if (!fromKey.endsWith("/*")) return [];
  const { fingerprint } = firstKeyOf(descriptor).origin;
  return (fromKey.match(/<(.*)>/)?.[1]?.split(";") ?? [""]).map((step) => {
    const path = fromKey.slice(0, -"/*".length).replace(/<.*>/, step);
    const parent = HDKey.fromExtendedKey(xpub, TEST_VERSIONS).derive(`m${path}`);
    return {
      parent,
      origin: { fingerprint, path: bip32Path(`m${toKey.replaceAll("h", "'")}${path}`) },
    };
  });
}

export function withChecksum(body: string): string {
  const places = [...body].map((character) => INPUT_CHARACTERS.indexOf(character));
  const symbols = [];
  for (let first = 0; first < places.length; first += 3) {
    const group = places.slice(first, first + 3);
    symbols.push(
      ...group.map((it) => it & 31),
      group.reduce((sum, it) => 3 * sum + (it >> 5), 0),
    );
  }
  const sum = [...symbols, ...Array<number>(8).fill(0)].reduce(polymod, 1n) ^ 1n;
  const digit = (_: unknown, at: number) => Number((sum >> BigInt(35 - 5 * at)) & 31n);
  return `${body}#${Array.from({ length: 8 }, digit)
    .map((it) => CHECKSUM_CHARACTERS[it])
    .join("")}`;
}

function polymod(sum: bigint, symbol: number): bigint {
  const shifted = ((sum & 0x7ffffffffn) << 5n) ^ BigInt(symbol);
  return GENERATOR.reduce(
    (all, it, bit) => ((sum >> BigInt(35 + bit)) & 1n ? all ^ it : all),
    shifted,
  );
}
