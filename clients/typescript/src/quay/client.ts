// Quay, believed only as far as it proves itself.

import { hex } from "@scure/base";
import {
  demand,
  ExpiredError,
  ForkError,
  MayHaveLandedError,
  RefusedError,
  RejectedError,
  UnreachableError,
} from "../errors.ts";
import { Kept, type Storage } from "../storage.ts";
import type { CertifiedHeader, Header, Hex, Network } from "../types.ts";
import { raw32, Reader } from "./codec.ts";
import { Committees, headerDigest, quorum, trimmed } from "./committees.ts";
import { type Fate, fateIn, rowsOfFate, type Slot } from "./fate.ts";
import { NoAnswer, Node, Nodes, PATIENCE_MS, Undecided, wordsIn } from "./nodes.ts";
import {
  bodyOf,
  type CosignedRequest,
  requestId,
  type RequestTerms,
  type SignedRequest,
  spendsNonce,
  USUAL_LIFETIME_S,
} from "./requests.ts";
import * as rows from "./rows.ts";
import { type Proof, shows } from "./trie.ts";

/** How many blocks are remembered, to notice a rival to one of them. */
const DIGESTS_KEPT = 1_024;

/** For how many unanswered requests the nodes that may hold them are remembered. */
const HELD_KEPT = 10_000;

/** The pause between two looks at a request whose fate is open. */
const LOOK_EVERY_MS = 1_000;

/** How far this machine's clock is believed to be ahead of the newest block. */
const CLOCK_LEAD_MS_MAX = 600_000;

/** A request that took effect, for good. */
export interface Confirmed {
  id: Hex;
  height: number;
  /** For a withdrawal, the id of its first part. */
  number: number | null;
}

interface ProvenRead {
  head: CertifiedHeader;
  values: rows.ProvenValue[];
}

/** A row's proof as a stranger gets it: with the handovers from the founders to its signers. */
export interface SavedRead {
  handovers: CertifiedHeader[];
  read: ProvenRead;
}

export interface Status {
  encoded_outcome: Hex;
  reason: string | null;
  proof: { ancestors: Header[]; head: CertifiedHeader; outcomes: { proof: Proof }[] };
}

export class Quay {
  readonly nodes: Nodes;
  readonly #committees: Committees;
  readonly #handovers: Kept<CertifiedHeader[]>;
  readonly #floor: Kept<number>;
  readonly #digests = new Map<number, Hex>();
  readonly #surveys = new Map<number, Promise<CertifiedHeader[][]>>();
  /** By a request's key or id, the nodes that were sent it and have not rejected it. */
  readonly #holders = new Map<Hex, Set<string>>();
  /** The date of the block of each outcome that {@link checkOutcome} has proven. */
  readonly #outcomeTimesMs = new WeakMap<Confirmed, number>();
  readonly #followsSeats: boolean;
  readonly #indexUrls: string[];
  #fork?: ForkError;
  /** The date of the block at the floor, once this client has checked one. */
  #timeMs = 0;

  constructor(
    network: Network,
    urls: string[],
    options: { storage: Storage; timeoutMs: number; followsSeats?: boolean; indexUrls?: string[] },
  ) {
    const seats = network.sequencers.length;
    this.nodes = new Nodes(urls, seats - quorum(seats) + 1, options.timeoutMs, seats);
    this.#floor = new Kept(options.storage, `${network.id}/floor`, 0);
    this.#handovers = new Kept(options.storage, `${network.id}/handovers`, []);
    this.#indexUrls = options.indexUrls ?? [];
    this.#committees = new Committees(network);
    this.#followsSeats = (options.followsSeats ?? true) && this.nodes.urls.length >= seats;
    this.#extend(this.#handovers.get());
  }

  /** The highest block that this client has checked. It takes no read from below it. */
  get floor(): number {
    return this.#floor.get();
  }

  /** The lowest block that a certificate still proves. Those below are of retired committees. */
  get believedFrom(): number {
    return this.#committees.believedFrom;
  }

  /** A header no lower than the floor. */
  async head(): Promise<Header> {
    return (await this.read([])).header;
  }

  /**
   * Raises the floor to the highest block that any node can show. A proof doesn't say that it is
   * recent, so a client with no floor yet could be shown the past by the one node that it asks.
   */
  async refresh(): Promise<Header> {
    await this.nodes.askAll(async (node) => this.#accept(node, await node.call("/v1/head")));
    return this.head();
  }

  /** Rows, all at one height. */
  read(wanted: rows.Row<unknown>[]): Promise<rows.Rows> {
    return this.nodes.ask("read", (node) => this.readFrom(node, wanted));
  }

  async get<T>(row: rows.Row<T>): Promise<T | null> {
    return (await this.read([row])).get(row);
  }

  async readFrom(node: Node, wanted: rows.Row<unknown>[]): Promise<rows.Rows> {
    const [floor, keys] = [this.floor, wanted.map((row) => row.key)];
    return this.check(node, floor, keys, await node.call("/v1/rows", { min_height: floor }, keys));
  }

  /** A row, and all that someone else needs to check it. */
  readToShow({ key }: rows.Row<unknown>): Promise<{ rows: rows.Rows; saved: SavedRead }> {
    return this.nodes.ask("read", async (node) => {
      const { floor } = this;
      const given: ProvenRead = await node.call("/v1/rows", { min_height: floor }, [key]);
      const proven = await this.check(node, floor, [key], given);
      const read = { head: trimmed(given.head), values: given.values };
      return { rows: proven, saved: { handovers: [...this.#committees.handovers], read } };
    });
  }

  /** Checks what {@link readToShow} gave someone, against the committees that this client knows. */
  checkSaved({ handovers, read }: SavedRead, { key }: rows.Row<unknown>): rows.Rows {
    const committees = this.#committees.upTo(this.#committees.handovers.length);
    handovers.forEach((handover) => committees.extend(handover));
    committees.verify(read.head);
    const isBelieved = read.head.header.height >= committees.believedFrom;
    demand(isBelieved, "too many of the sequencers who certified it have retired");
    return new rows.Rows(read.head.header, [key], read.values);
  }

  /** Checks a read that was asked for when the floor was at `floor`. */
  async check(node: Node, floor: number, keys: Hex[], read: ProvenRead): Promise<rows.Rows> {
    const header = await this.#accept(node, read.head);
    demand(header.height >= floor, `the answer is from block ${header.height}, before ${floor}`);
    return new rows.Rows(header, keys, read.values);
  }

  /** The expiry of a request that is signed now: by this machine's clock, or Quay's if that is ahead. */
  usualExpiry(): number {
    return Math.ceil(Math.max(Date.now(), this.#timeMs) / 1000) + USUAL_LIFETIME_S;
  }

  /**
   * As {@link usualExpiry}, but not far past Quay's own time, if any node shows that. A request that a
   * wrong clock dates a year ahead is rejected today, and whoever kept it could land it then.
   */
  async boundedExpiry(): Promise<number> {
    const isNear = () => Date.now() <= this.#timeMs + CLOCK_LEAD_MS_MAX;
    if (isNear()) return this.usualExpiry();
    let isShown = false;
    await new Promise((resolve) => {
      const ask = async (node: Node) => {
        const { height } = await this.#accept(node, await node.call("/v1/head"));
        isShown ||= height >= this.floor;
        if (isNear()) resolve(null);
      };
      void this.nodes.askAll(ask).then(resolve);
    });
    const latestMs = isShown ? this.#timeMs + CLOCK_LEAD_MS_MAX : Infinity;
    return Math.min(this.usualExpiry(), Math.ceil(latestMs / 1000) + USUAL_LIFETIME_S);
  }

  /** What Quay's state proves now of a payment, a withdrawal or a reclaim. */
  async fate(request: Slot): Promise<Fate> {
    return fateIn(await this.read(rowsOfFate(request)), request);
  }

  /**
   * Sends a request until a block holds it. Sending it again gives its first outcome. One that can't
   * land any more gets the final answer of {@link settle}. One that a node may hold is not called
   * rejected, since a paused node lands it when it wakes.
   */
  async submit(request: SignedRequest | CosignedRequest): Promise<Confirmed> {
    const id = requestId(request);
    const name = "keyed" in request.action ? request.action.keyed.key : id;
    const holders = this.#holders.get(name) ?? new Set();
    const ask = async (node: Node) => {
      const status = await node
        .call("/v1/requests", { min_height: this.floor }, bodyOf(request))
        .catch((error) => {
          if (error instanceof Undecided) this.#holders.set(name, holders.add(node.url));
          if (error instanceof RejectedError) holders.delete(node.url);
          if (this.#holders.size > HELD_KEPT)
            this.#holders.delete(this.#holders.keys().next().value!);
          throw error;
        });
      return this.checkOutcome(node, id, status);
    };
    const outcome = await this.nodes.ask("request", ask).catch(async (error) => {
      if (!(error instanceof RejectedError) || !spendsNonce(request)) throw error;
      // Nodes also turn away a request that has landed, if they lack its block.
      await this.refresh();
      const fate = await this.fate(request);
      if (fate !== "open") return this.#verdict(request, fate);
      const [holder] = holders;
      if (!holder || request.fee === 0) throw error;
      throw new UnreachableError(
        `${holder} may hold the request, and land it until it expires. Other nodes say: ${error.message}`,
        { cause: error },
      );
    });
    this.#holders.delete(name);
    if (outcome instanceof RefusedError) throw outcome;
    return outcome;
  }

  /**
   * Waits, without sending the request, until it can't land any more, which is at its expiry at the
   * latest. It then returns its outcome, or throws a `RefusedError`, an `ExpiredError` or a
   * `MayHaveLandedError`.
   */
  async settle(request: SignedRequest): Promise<Confirmed> {
    for (;;) {
      const { floor } = this;
      const fate = await this.fate(request);
      if (fate !== "open") return this.#verdict(request, fate);
      // A node that is cut off, or far behind, can prove the past for as long as it likes.
      if (this.floor === floor || Date.now() > request.expiry_s * 1000) await this.refresh();
      await new Promise((resolve) => setTimeout(resolve, LOOK_EVERY_MS));
    }
  }

  async #verdict(request: RequestTerms, fate: Fate): Promise<Confirmed> {
    if (fate === "neverExecuted" && spendsNonce(request)) throw new ExpiredError();
    const id = requestId(request);
    const outcome = (await this.outcome(id)) ?? (await this.indexedOutcome(id));
    if (outcome instanceof RefusedError) throw outcome;
    if (outcome) return outcome;
    const why = fate === "nonceSpent" ? "its nonce is spent" : "it has expired";
    const doubt = `the request may or may not have been carried out: ${why}, and no node has its outcome`;
    throw Object.assign(new MayHaveLandedError(() => {}, doubt), { request: id });
  }

  /** A transfer's outcome from an indexer, which keeps it for good. Null proves nothing. */
  async indexedOutcome(id: Hex, firstUrl?: string): Promise<Confirmed | RefusedError | null> {
    for (const url of new Set(firstUrl ? [firstUrl, ...this.#indexUrls] : this.#indexUrls)) {
      try {
        const node = new Node(url, AbortSignal.timeout(PATIENCE_MS.read));
        const proof = await node.call(`/v1/history/request/${id}/proof`);
        if (proof !== null) return await this.checkOutcome(node, id, proof);
      } catch (error) {
        if (error instanceof ForkError) throw error;
      }
    }
    return null;
  }

  /** An earlier request's outcome. Null proves nothing: nodes forget old blocks. */
  async outcome(id: Hex): Promise<Confirmed | RefusedError | null> {
    const answers = await this.nodes.askAll(async (node) => {
      const status = await node.call(`/v1/requests/${id}`, { min_height: this.floor });
      if (status === null) throw new NoAnswer("it keeps no block with that request");
      return this.checkOutcome(node, id, status);
    });
    return answers.find((answer) => answer.status === "fulfilled")?.value ?? null;
  }

  /** The outcome that `status` proves for this request. */
  async checkOutcome(node: Node, id: Hex, status: Status): Promise<Confirmed | RefusedError> {
    const { ancestors, head, outcomes } = status.proof;
    let header = await this.#accept(node, head);
    for (const parent of ancestors.toReversed()) {
      demand(header.parent === headerDigest(parent), "a header is not the parent of the next");
      header = parent;
    }
    const [encoded, proof] = [hex.decode(status.encoded_outcome), outcomes[0]?.proof];
    const isShown = proof && shows(proof, header.outcomes_root, raw32(id), encoded);
    demand(isShown, `the outcome given for request ${id} is not under the outcomes root`);
    const from = new Reader(encoded);
    if (from.number() !== 0) return new RefusedError(wordsIn(status.reason));
    const confirmed = { id, height: header.height, number: from.option(() => from.number()) };
    this.#outcomeTimesMs.set(confirmed, header.time_ms);
    return confirmed;
  }

  /** The block of an outcome that {@link checkOutcome} gave. */
  blockOf(outcome: Confirmed): Pick<Header, "height" | "time_ms"> {
    return { height: outcome.height, time_ms: this.#outcomeTimesMs.get(outcome)! };
  }

  async #accept(node: Node, head: CertifiedHeader): Promise<Header> {
    if (this.#fork) throw this.#fork;
    const { header } = head;
    const digest = headerDigest(header);
    if (this.#digests.get(header.height) !== digest) {
      await this.#learnHandovers(node, head);
      this.#committees.verify(head);
    }
    demand(header.height >= this.#committees.believedFrom, "that block's committee has retired");
    this.#remember(header.height - 1, header.parent.toLowerCase());
    this.#remember(header.height, digest);
    if (header.height > this.floor) this.#floor.set(header.height);
    if (header.height === this.floor) this.#timeMs = header.time_ms;
    return header;
  }

  /** Handovers are kept for good, and retired keys can sign one, so all nodes are asked for a rival. */
  async #learnHandovers(node: Node, head: CertifiedHeader): Promise<void> {
    const [known, { epoch }] = [this.#committees.handovers.length, head.certificate];
    const shown = this.#committees.upTo(known);
    while (shown.handovers.length < epoch) {
      const from = shown.handovers.length;
      for (const handover of await node.call("/v1/handovers", { from })) shown.extend(handover);
      demand(shown.handovers.length > from, `no handover leads to epoch ${epoch}`);
    }
    if (head.header.successor) shown.extend(head);
    if (shown.handovers.length === known) return;
    if ((await this.#survey(known)).some((page) => shown.isRivalledBy(page, known))) {
      this.#fork = new ForkError("a committee has signed two rival handovers");
      throw this.#fork;
    }
    this.#takeHandovers(shown.handovers);
  }

  /** Each node's handovers. Calls that meet a new epoch together share one survey. */
  #survey(from: number): Promise<CertifiedHeader[][]> {
    const ask = async () => {
      const pages = await this.nodes.askAll((node) => node.call("/v1/handovers", { from }));
      this.#surveys.delete(from);
      return pages.flatMap((page) => (page.status === "fulfilled" ? [page.value] : []));
    };
    if (!this.#surveys.has(from)) this.#surveys.set(from, ask());
    return this.#surveys.get(from)!;
  }

  #extend(handovers: CertifiedHeader[]): void {
    const known = this.#committees.handovers.length;
    handovers.forEach((handover) => this.#committees.extend(handover));
    for (const { header } of this.#followsSeats ? this.#committees.handovers.slice(known) : []) {
      this.nodes.reseat(header.successor!.seat, header.successor!.url);
    }
  }

  #takeHandovers(handovers: CertifiedHeader[]): void {
    this.#extend(handovers);
    const known = this.#committees.handovers;
    const last = known.at(-1)?.header.height ?? 0;
    // Whatever was certified past the end of an epoch, by that epoch's keys, is false.
    if (known.length <= this.#handovers.get().length) return;
    for (const height of this.#digests.keys()) if (height > last) this.#digests.delete(height);
    this.#floor.set(last);
    this.#handovers.set(known);
  }

  #remember(height: number, digest: Hex): void {
    const known = this.#digests.get(height) ?? digest;
    if (known !== digest) {
      this.#fork = new ForkError(`blocks ${known} and ${digest} are both confirmed at ${height}`);
      throw this.#fork;
    }
    this.#digests.set(height, digest);
    if (this.#digests.size > DIGESTS_KEPT) this.#digests.delete(this.#digests.keys().next().value!);
  }
}
