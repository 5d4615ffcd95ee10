// Who may confirm which blocks: the founders, and then whoever each committee handed over to.

import { ed25519 } from "@noble/curves/ed25519.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { demand } from "../errors.ts";
import type { CertifiedHeader, Header, Hex, Network } from "../types.ts";
import { blob, byte, digest, id32, join, raw32, text, varint } from "./codec.ts";

/** All but the under one third that may cheat. */
export function quorum(sequencers: number): number {
  return sequencers - Math.floor((sequencers - 1) / 3);
}

export function headerDigest(header: Header): Hex {
  const next = header.successor;
  const successor = next
    ? join(byte(1), byte(next.seat), id32(next.key), text(next.peer_address), text(next.url))
    : byte(0);
  const fields = [
    ...[varint(header.height), id32(header.parent), varint(header.time_ms)],
    ...[byte(header.proposer), id32(header.body), id32(header.state_root)],
    ...[varint(header.state_bytes), id32(header.outcomes_root), successor],
  ];
  return hex.encode(digest("quay/header", ...fields));
}

/** Only what was checked. A handover is kept for good, and a node could pad it to fill the storage. */
export function trimmed({ header, certificate }: CertifiedHeader): CertifiedHeader {
  const { height, parent, time_ms, proposer, body, state_root, state_bytes, outcomes_root } =
    header;
  const { epoch, view, parent_view, signatures } = certificate;
  const next = header.successor;
  const successor = next && {
    seat: next.seat,
    key: next.key,
    peer_address: next.peer_address,
    url: next.url,
  };
  const roots = { state_root, state_bytes, outcomes_root };
  const votes = signatures.map(([seat, signature]): [number, Hex] => [seat, signature]);
  return {
    header: { height, parent, time_ms, proposer, body, ...roots, successor },
    certificate: { epoch, view, parent_view, signatures: votes },
  };
}

export class Committees {
  /** The last block of each epoch but the newest. */
  readonly handovers: CertifiedHeader[] = [];
  readonly #keys: Hex[][];

  constructor(private readonly network: Network) {
    this.#keys = [network.sequencers];
  }

  /** Takes the next handover. One that is known already is passed over. */
  extend(handover: CertifiedHeader): void {
    const [epoch, next] = [handover.certificate.epoch, handover.header.successor];
    if (epoch < this.handovers.length) return;
    this.verify(handover);
    demand(next, "a handover names no successor");
    this.#keys.push(this.#keys[epoch]!.with(next.seat, next.key));
    this.handovers.push(trimmed(handover));
  }

  /**
   * The lowest height at which a certificate still proves anything. Retired keys may be anyone's, so
   * a committee is believed only while each quorum of it has an honest member who still sits.
   */
  get believedFrom(): number {
    const sitting = this.#keys.at(-1)!.map((key) => key.toLowerCase());
    const [votes, cheats] = [quorum(sitting.length), sitting.length - quorum(sitting.length)];
    const retired = (keys: Hex[]) => keys.filter((key) => !sitting.includes(key.toLowerCase()));
    const lost = this.#keys.findLastIndex((keys) => retired(keys).length + cheats >= votes);
    return (this.handovers[lost]?.header.height ?? 0) + 1;
  }

  /** A copy that knows of nothing after `epoch`. */
  upTo(epoch: number): Committees {
    const copy = new Committees(this.network);
    copy.handovers.push(...this.handovers.slice(0, epoch));
    copy.#keys.push(...this.#keys.slice(1, epoch + 1));
    return copy;
  }

  /** Whether a node's handovers from epoch `from` prove that a committee signed two successions. */
  isRivalledBy(page: CertifiedHeader[], from: number): boolean {
    try {
      const differs = ({ header }: CertifiedHeader, index: number) =>
        headerDigest(header) !== headerDigest(page[index]!.header);
      const index = this.handovers.slice(from).findIndex(differs);
      if (index < 0) return false;
      const rivals = this.upTo(from + index);
      rivals.extend(page[index]!);
      return rivals.handovers.length > from + index;
    } catch {
      // The page is short, misshapen or forged.
      return false;
    }
  }

  /** Checks that a quorum of those who sat at its height confirmed the header. */
  verify({ header, certificate }: CertifiedHeader): void {
    const { epoch, view, parent_view, signatures } = certificate;
    const keys = this.#keys[epoch];
    demand(keys, `no handover leads to epoch ${epoch}`);
    const after = this.handovers[epoch - 1]?.header.height ?? 0;
    const last = this.handovers[epoch]?.header.height ?? Infinity;
    demand(after < header.height && header.height <= last, "the voters didn't sit at that height");
    demand(signatures.length >= quorum(keys.length), "the certificate has too few votes");

    const namespace = join(
      utf8ToBytes("ferrybridge/quay/vote"),
      raw32(this.network.id),
      utf8ToBytes("_FINALIZE"),
    );
    const numbers = [epoch, view, parent_view].map((number) => varint(number));
    const message = join(blob(namespace), ...numbers, raw32(headerDigest(header)));
    let earlier = -1;
    for (const [seat, signature] of signatures) {
      const key = Number.isInteger(seat) && seat > earlier ? keys[seat] : undefined;
      demand(key, "the certificate's votes are repeated, out of order or nobody's");
      const isSigned = ed25519.verify(hex.decode(signature), message, raw32(key), { zip215: true });
      demand(isSigned, "a vote is forged, or is for another block or network");
      earlier = seat;
    }
  }
}
