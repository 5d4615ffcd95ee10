// Accounts with several owners, and the requests that they sign, each in its own time.

import { ed25519 } from "@noble/curves/ed25519.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { keyOf } from "./accounts.ts";
import { FerryError } from "./errors.ts";
import type { Keys } from "./keys.ts";
import type { Confirmed, Quay } from "./quay/client.ts";
import { digest, id32, varint } from "./quay/codec.ts";
import { encodePolicy, type Policy, policyRow } from "./quay/policy.ts";
import {
  type Action,
  feeFor,
  type KeySignature,
  type RequestTerms,
  requestId,
  signedMessage,
  USUAL_LIFETIME_S,
} from "./quay/requests.ts";
import * as rows from "./quay/rows.ts";
import type { Hex, Network } from "./types.ts";

/** Owners' nonces begin here, where no hot key can spend them. */
const OWNERS_NONCE = 3 * 2 ** 51;
/** Over a weekend. */
const LIFETIME_S = 72 * 3_600;

/** A request on its way between owners. As JSON, it is the file of `ferry wallet --unsigned`. */
export interface Proposal {
  network: Hex;
  devnet: boolean;
  /** A bare signature is that of the key which is the account's id. */
  request: RequestTerms & { signature: Hex | KeySignature[] };
}

function signaturesOf({ request: { account, signature } }: Proposal): KeySignature[] {
  return typeof signature === "string" ? [{ key: account, signature }] : signature;
}

const byKey = (one: KeySignature, other: KeySignature) => (one.key < other.key ? -1 : 1);

function ownersNonce(bytes: Uint8Array): number {
  const bits = new DataView(bytes.buffer, bytes.byteOffset).getBigUint64(0, true);
  return OWNERS_NONCE + Number(bits >> 14n);
}

/** The proposal with the signature of `keys` too. It needs no network. Show its `request` to the owner first. */
export function cosign(keys: Keys, proposal: Proposal): Proposal {
  const message = signedMessage(proposal.network, proposal.request);
  const own = { key: keys.publicKey, signature: hex.encode(keys.signForQuay(message)) };
  const signature = [...signaturesOf(proposal).filter(({ key }) => key !== own.key), own];
  return { ...proposal, request: { ...proposal.request, signature: signature.sort(byKey) } };
}

export class Policies {
  constructor(
    private readonly quay: Quay,
    private readonly network: Network,
  ) {}

  /** The keys that act for an account now. */
  async get(account: string): Promise<Policy> {
    await this.quay.refresh();
    return this.#of(keyOf(account, this.network));
  }

  /** An unsigned request for the account's owners, at the least fee for as many as must sign. */
  async propose(account: string, action: Action, lifetimeS = LIFETIME_S): Promise<Proposal> {
    const [key, policy] = [keyOf(account, this.network), await this.get(account)];
    const { id: network, devnet, fee: least } = this.network;
    const own = feeFor(action, least);
    const request = {
      account: key,
      nonce:
        "set_policy" in action
          ? await this.#nonceToReplace(key, policy)
          : ownersNonce(randomBytes(8)),
      expiry_s: (await this.quay.boundedExpiry()) - USUAL_LIFETIME_S + lifetimeS,
      fee: own && own + least * (policy.threshold - 1),
      action,
      signature: [],
    };
    return { network, devnet, request };
  }

  /** Sends a request with the signatures that its copies have between them. It lands once at most. */
  async submit(first: Proposal, ...others: Proposal[]): Promise<Confirmed> {
    const { request } = first;
    const isSame = (copy: Proposal) =>
      copy.network === this.network.id && requestId(copy.request) === requestId(request);
    if (![first, ...others].every(isSame))
      throw new FerryError("those are not copies of one request for this network");
    await this.quay.refresh();
    const { owners, threshold } = await this.#of(request.account);
    const message = signedMessage(this.network.id, request);
    const isGood = ({ key, signature }: KeySignature) =>
      owners.includes(key) &&
      /^[0-9a-f]{128}$/i.test(signature) &&
      ed25519.verify(hex.decode(signature), message, hex.decode(key));
    const all = [first, ...others].flatMap(signaturesOf).filter(isGood);
    const good = [...new Map(all.map((it) => [it.key, it])).values()].sort(byKey);
    if (good.length >= threshold)
      return this.quay.submit({ ...request, signature: good.slice(0, threshold) });
    // A change of policy that has landed may have left its own signers out.
    const outcome = await this.quay.outcome(requestId(request));
    if (outcome && !(outcome instanceof Error)) return outcome;
    throw new FerryError(
      `it has good signatures of ${good.length} of the account's owners, and needs ${threshold}`,
    );
  }

  async #of(key: Hex): Promise<Policy> {
    return (await this.quay.get(policyRow(key))) ?? { threshold: 1, owners: [key], hot_key: null };
  }

  /** All proposals to replace one policy share a nonce, so a late one can't undo another. */
  async #nonceToReplace(key: Hex, policy: Policy): Promise<number> {
    const runs = (await this.quay.get(rows.account(key)))?.spentNonces ?? [];
    let nonce = ownersNonce(digest("wallet/policy", encodePolicy(policy)));
    // The account may have had this policy before.
    for (;;) {
      const spilled = rows.row(240, [id32(key), varint(nonce)], (from) => from.number());
      const run = runs.find(({ first, last }) => first <= nonce && nonce <= last);
      const last = run?.last ?? (await this.quay.get(spilled));
      if (last === null) return nonce;
      nonce = Number(last) + 1;
    }
  }
}
