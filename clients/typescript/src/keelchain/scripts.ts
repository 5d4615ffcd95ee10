// Addresses, and the scripts of a deposit: the same as crates/protocol/tx-graph builds.

import { secp256k1 } from "@noble/curves/secp256k1.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { bech32m, hex } from "@scure/base";
import { Address, OutScript, Script, type ScriptType, TEST_NETWORK } from "@scure/btc-signer";
import { keyAggExport, keyAggregate, sortKeys } from "@scure/btc-signer/musig2.js";
import { tapLeafHash } from "@scure/btc-signer/payment.js";
import { compareBytes, tagSchnorr, taprootTweakPubkey } from "@scure/btc-signer/utils.js";
import {
  type DepositChoices,
  type DepositTerms,
  encodeChoices,
  isStandard,
  withDefaults,
} from "../deposit-terms.ts";
import { FerryError } from "../errors.ts";
import { quorum } from "../quay/committees.ts";
import type { DepositKeys, Hex, Params, Roster } from "../types.ts";

/** Keelchain's addresses are regtest's. */
const ADDRESSES = Address({ ...TEST_NETWORK, bech32: "bcrt" });
export const TAPSCRIPT = 0xc0;
const EVEN = Uint8Array.of(2);
const SHALLOW_RESCUERS = 2;

export function addressOf(script: Uint8Array): string {
  // Quay once paid any 32 bytes as taproot, and the library takes only a point.
  if (script.length === 34 && script[0] === 0x51 && script[1] === 32)
    return bech32m.encode("bcrt", [1, ...bech32m.toWords(script.slice(2))]);
  return ADDRESSES.encode(OutScript.decode(script));
}

export function scriptOf(address: string): Uint8Array {
  try {
    const output = ADDRESSES.decode(address);
    if (output?.type !== "p2a") return OutScript.encode(output);
  } catch {
    throw new FerryError(`"${address}" is not a Keelchain address: ${whyNot(address)}`);
  }
  throw new FerryError(`anyone could spend what is paid to "${address}"`);
}

export function scriptHexOf(address: string): Hex {
  return hex.encode(scriptOf(address));
}

function whyNot(address: string): string {
  if (address.includes(":")) return "it is a URI, so give only the address in it";
  if (/^t?quay1/i.test(address)) return "it is a Quay account";
  if (/^(bc1|tb1|[13])/i.test(address)) return "it is for another chain or network";
  if (bech32m.decodeUnsafe(address)?.prefix === "bcrt")
    return "what it is paid would be unspendable, since it names no key or script that can sign";
  return "check it for a wrong character";
}

export function leaf(...script: ScriptType): Uint8Array {
  return tapLeafHash(Script.encode(script));
}

export function branch(left: Uint8Array, right: Uint8Array): Uint8Array {
  return tagSchnorr("TapBranch", ...[left, right].sort(compareBytes));
}

/** The first `shallow` nodes each take a level of their own, and the rest are balanced. */
export function tree(nodes: Uint8Array[], shallow: number): Uint8Array {
  if (nodes.length <= 1) return nodes[0]!;
  const split = shallow > 0 ? 1 : nodes.length >> 1;
  return branch(tree(nodes.slice(0, split), 0), tree(nodes.slice(split), shallow - 1));
}

/** Leaves the number of these keys that have signed on the stack. */
export function count(keys: Uint8Array[]): ScriptType {
  return keys.flatMap((key, position) => [key, position === 0 ? "CHECKSIG" : "CHECKSIGADD"]);
}

/** The paths by which the seal and some operators sweep a deposit when others are away. */
function rescueRoot(roster: Roster, operators: Uint8Array[], params: Params): Uint8Array {
  const sequencers = roster.sequencers.map((key) => hex.decode(key));
  const seal: ScriptType = roster.seal_key
    ? [hex.decode(roster.seal_key), "CHECKSIG"]
    : [...count(sequencers), quorum(sequencers.length), "NUMEQUAL"];
  if (params.veto_operators > 0) {
    const needed = Math.max(0, operators.length - params.veto_operators) + 1;
    return leaf(...count(operators), needed, "NUMEQUALVERIFY", ...seal);
  }
  const leaves = operators.map((key) => leaf(key, "CHECKSIGVERIFY", ...seal));
  return tree(leaves, SHALLOW_RESCUERS);
}

function labelledHash(purpose: string, data: Uint8Array): Uint8Array {
  return sha256(concatBytes(utf8ToBytes(`ferrybridge/${purpose}\0`), data));
}

/** A leaf that ties an output to `data`, and can never be spent. */
export function commitment(purpose: string, data: Uint8Array): Uint8Array {
  return leaf("SIZE", 32, "EQUALVERIFY", "SHA256", labelledHash(purpose, data), "EQUALVERIFY", 0);
}

export function isPoint(key: Uint8Array): boolean {
  return secp256k1.utils.isValidPublicKey(concatBytes(EVEN, key));
}

/** The parts of a deposit address that come from its roster. */
export interface RosterAnnouncement {
  jointKey: Uint8Array;
  rescueRoot: Uint8Array;
}

/** The MuSig2 key of these keys, in any order. */
export function jointKeyOf(keys: Hex[]): Uint8Array {
  const points = keys.map((key) => concatBytes(EVEN, hex.decode(key)));
  return keyAggExport(keyAggregate(sortKeys(points)));
}

/** Without `shared` keys, the key path is that of all the roster's operators. */
export function announcementOf(
  roster: Roster,
  params: Params,
  shared?: DepositKeys,
): RosterAnnouncement {
  // An object lists keys that are numbers in their order, which is the order of the leaves.
  const operators = Object.values(roster.operators).map((key) => hex.decode(key));
  const signers = shared ? [...shared.pairs, shared.operators] : Object.values(roster.operators);
  return { jointKey: jointKeyOf(signers), rescueRoot: rescueRoot(roster, operators, params) };
}

/** A key whose secret nobody knows, because it is a hash: the first of a series that is a point. */
export function unspendableKey(purpose: string): Uint8Array {
  for (let attempt = 0; ; attempt++) {
    const key = labelledHash(purpose, Uint8Array.of(attempt));
    if (isPoint(key)) return key;
  }
}

export function taproot(key: Uint8Array, root: Uint8Array): Uint8Array {
  return OutScript.encode({ type: "tr", pubkey: taprootTweakPubkey(key, root)[0] });
}

/** The script that each posting of an announcement pays. Nobody can spend it. */
export function announcementScript(founders: RosterAnnouncement): Uint8Array {
  return taproot(unspendableKey("signpost"), commitment("founders", founders.jointKey));
}

/** Where one user deposits under one roster with one set of choices, and what a Refund from there shows. */
export interface DepositOutput {
  choices: Required<DepositChoices>;
  address: string;
  script: Uint8Array;
  refundLeaf: Uint8Array;
  controlBlock: Uint8Array;
  merkleRoot: Uint8Array;
}

export function depositOutput(
  { jointKey, rescueRoot }: RosterAnnouncement,
  params: Params,
  terms: DepositTerms,
): DepositOutput {
  const refundLeaf = Script.encode([
    hex.decode(terms.refundKey),
    "CHECKSIGVERIFY",
    params.refund_blocks,
    "CHECKSEQUENCEVERIFY",
  ]);
  const account = hex.decode(terms.accountKey);
  const termsLeaf = isStandard(terms)
    ? commitment("account", account)
    : commitment("terms", concatBytes(account, encodeChoices(terms)));
  const siblings = [termsLeaf, rescueRoot];
  const root = siblings.reduce((below, it) => branch(below, it), tapLeafHash(refundLeaf));
  const [pubkey, parity] = taprootTweakPubkey(jointKey, root);
  const script = OutScript.encode({ type: "tr", pubkey });
  const controlBlock = concatBytes(Uint8Array.of(TAPSCRIPT | parity), jointKey, ...siblings);
  const [choices, address] = [withDefaults(terms), addressOf(script)];
  return { choices, address, script, refundLeaf, controlBlock, merkleRoot: root };
}
