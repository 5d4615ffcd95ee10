// Asking nodes in turn, until one gives an answer that passes its checks.

import { jsonOf } from "../answers.ts";
import {
  ForkError,
  messageOf,
  ProofError,
  RejectedError,
  UnreachableError,
  VersionError,
} from "../errors.ts";
import { mismatch, WIRE, WIRE_HEADER } from "../versions.ts";
import { Calls } from "./calls.ts";

/** A node holds a request for up to ten seconds, and answers anything else in about one. */
export const PATIENCE_MS = { read: 5_000, request: 12_000 };
/** After this long, another node is asked as well. A node that has vanished says nothing at all. */
const HEDGE_MS = { read: Infinity, request: 1_500 };
const RETRY_MS = 250;

/** How long an indexer that failed is left alone, so that it doesn't slow every read. */
const REST_MS = 10_000;

/** Node says why a call failed, as browsers don't. */
const NEVER_CONNECTED = ["ECONNREFUSED", "ENOTFOUND", "EHOSTUNREACH", "UND_ERR_CONNECT_TIMEOUT"];

const WORDS_CHARACTERS_MAX = 1_000;

/** A node's own words, which nothing checks. */
export function wordsIn(field: unknown): string {
  return typeof field === "string" ? field.slice(0, WORDS_CHARACTERS_MAX) : "it gave no reason";
}

/** The node is down, busy or behind. It may do better soon. */
export class NoAnswer extends Error {}

/** The node may have got the call, and may yet act on it. */
export class Undecided extends NoAnswer {}

/** The node has not reached the height that was asked for. */
export class Behind extends NoAnswer {}

/** The node is of another release. While a bridge is being upgraded, others may not be. */
class OtherWire extends NoAnswer {
  constructor(found: number) {
    super(mismatch("the nodes' wire format", found, WIRE, "use nodes that have been upgraded"));
  }
}

/** One node, for one attempt. */
export class Node {
  constructor(
    readonly url: string,
    private readonly signal: AbortSignal,
  ) {}

  /** The node's JSON, which is anything at all until it is checked. Null means "not found". */
  async call(path: string, query: Record<string, unknown> = {}, body?: unknown): Promise<any> {
    const given = Object.entries(query).filter(([, value]) => value != null);
    const search = new URLSearchParams(given.map(([name, value]) => [name, String(value)]));
    const headers = { "content-type": "application/json" };
    const post = body === undefined ? {} : { method: "POST", headers, body: JSON.stringify(body) };
    let status, answer, wire;
    try {
      const response = await fetch(`${this.url}${path}?${search}`, {
        ...post,
        signal: this.signal,
      });
      wire = Number.parseInt(response.headers.get(WIRE_HEADER) ?? "");
      [status, answer] = [response.status, await jsonOf(response)];
    } catch (error) {
      if (error instanceof ProofError) throw error;
      const { code } = ((error as Error).cause ?? {}) as { code?: string };
      throw new (NEVER_CONNECTED.includes(code ?? "") ? NoAnswer : Undecided)(messageOf(error));
    }
    if (status === 200) return answer;
    if (wire >= 0 && wire !== WIRE) throw new OtherWire(wire);
    if (["not_found", "archived"].includes(answer?.code)) return null;
    if (status === 404)
      throw new NoAnswer("something other than Quay's API, such as a proxy, answers 404");
    const message = wordsIn(answer?.message);
    const isClosed = status === 410 && answer?.code !== "pruned";
    if (isClosed || [400, 413, 422].includes(status)) throw new RejectedError(message);
    if (answer?.code === "behind") throw new Behind(message);
    if (status === 202) throw new Undecided("the request has not landed yet");
    throw new (status === 504 ? Undecided : NoAnswer)(message);
  }
}

/** A question goes to at most this many operators, since each "no" takes a call and most are true. */
const OPERATORS_ASKED = 3;

/** Nodes that keep the archive. A client does without them, so each is asked once. */
export class Indexers {
  readonly #restsUntil = new Map<string, number>();

  constructor(
    private readonly indexers: string[],
    private readonly operators: string[],
  ) {}

  /** The first answer that passes its checks and isn't null: an indexer's, or else an operator's. */
  async ask<T>(question: (node: Node) => Promise<T | null>): Promise<T | null> {
    const isAwake = (url: string) => Date.now() >= (this.#restsUntil.get(url) ?? 0);
    const [indexers, operators] = [this.indexers, this.operators].map((urls) =>
      urls.map((url) => url.replace(/\/+$/, "")).filter(isAwake),
    ) as [string[], string[]];
    // Each question draws others, so a few that lack or hide a crossing can't do so for good.
    const draw = () => operators.splice(Math.floor(Math.random() * operators.length), 1);
    const drawn = Array.from({ length: OPERATORS_ASKED }, draw).flat();
    for (const url of new Set([...indexers, ...drawn])) {
      try {
        const answer = await question(new Node(url, AbortSignal.timeout(PATIENCE_MS.read)));
        if (answer !== null) return answer;
      } catch (error) {
        if (error instanceof ForkError) throw error;
        if (!(error instanceof RejectedError)) this.#restsUntil.set(url, Date.now() + REST_MS);
      }
    }
    return null;
  }
}

export class Nodes {
  #urls: string[];
  readonly #sequencers: string[];

  /**
   * `urls` begin with the `seats` sequencers. Nothing proves a "no", so it is believed from
   * `believable` of those, or from all if fewer. The rest may be operators, and all but one cheats.
   */
  constructor(
    urls: string[],
    private readonly believable: number,
    private readonly timeoutMs: number,
    seats = 3 * believable,
  ) {
    this.#urls = [...new Set(urls.map((url) => url.replace(/\/+$/, "")))];
    this.#sequencers = this.#urls.slice(0, seats);
    const first = Math.floor(Math.random() * this.#sequencers.length);
    this.#urls.splice(
      0,
      seats,
      ...this.#sequencers.slice(first),
      ...this.#sequencers.slice(0, first),
    );
  }

  /** Asks `url` in place of whoever had this seat, and counts its "no" as that seat's. */
  reseat(seat: number, url: string): void {
    const old = this.#sequencers[seat];
    if (old === undefined) return;
    this.#sequencers[seat] = url = url.replace(/\/+$/, "");
    const kept = this.#sequencers.includes(old) ? this.#urls : this.#without(old);
    this.#urls = [...new Set([...kept, url])];
    this.#demote(url);
  }

  /** All of them, starting with the one that last answered well, unless it has failed since. */
  get urls(): string[] {
    return [...this.#urls];
  }

  /**
   * The first answer that passes its checks. No more nodes are asked at once than it takes for one to be
   * honest, so a stall doesn't multiply the load. Their "no" counts only once every call has ended.
   */
  async ask<T>(kind: keyof typeof PATIENCE_MS, question: (node: Node) => Promise<T>): Promise<T> {
    const deadline = Date.now() + this.timeoutMs;
    const [liars, deniers, others] = [new Set<string>(), new Set<string>(), new Set<string>()];
    let [lie, denial, silence] = ["", "", "no Quay node is known"];
    const blame = (url: string, error: unknown) => {
      if (!(error instanceof RejectedError)) this.#demote(url);
      if (error instanceof NoAnswer) {
        silence = `${url}: ${error.message}`;
        if (error instanceof OtherWire && this.#sequencers.includes(url)) {
          const most = Math.max(this.believable, this.#sequencers.length - this.believable + 1);
          const needed = Math.min(most, new Set(this.#sequencers).size);
          if (others.add(url).size >= needed) throw new VersionError(error.message);
        }
      } else if (error instanceof RejectedError) {
        if (!this.#sequencers.includes(url)) return;
        denial = error.message;
        deniers.add(url);
      } else {
        // An answer so misshapen that its check threw is a lie like any other.
        lie = `${url}: ${messageOf(error)}`;
        liars.add(url);
      }
    };
    const isDenied = () =>
      deniers.size >= Math.min(this.believable, new Set(this.#sequencers).size);
    const calls = new Calls<T>();
    /** Waits for an answer while `goesOn`, and until `until` at most. */
    const answerWhile = async (goesOn: () => boolean, until = Infinity) => {
      while (calls.size > 0 && goesOn()) {
        const ended = await calls.next(until);
        if (!ended || "answer" in ended) return ended;
        if (ended.error instanceof ForkError) throw ended.error;
        blame(ended.url, ended.error);
      }
    };
    try {
      while (Date.now() < deadline && liars.size < this.#urls.length) {
        for (const url of this.urls.filter((url) => !liars.has(url) && !calls.has(url))) {
          const patienceMs = Math.min(PATIENCE_MS[kind], deadline - Date.now());
          if (patienceMs <= 0) break;
          calls.start(url, patienceMs, (signal) => question(new Node(url, signal)));
          const won =
            (await answerWhile(() => calls.has(url), Date.now() + HEDGE_MS[kind])) ??
            (await answerWhile(() => calls.size >= this.believable || isDenied()));
          if (won) return this.#promote(won);
          if (isDenied()) throw new RejectedError(denial);
        }
        const won =
          (await answerWhile(() => true, Date.now() + HEDGE_MS[kind])) ??
          (await answerWhile(isDenied));
        if (won) return this.#promote(won);
        if (deniers.size > 0 && isDenied()) throw new RejectedError(denial);
        await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
      }
      const won = await answerWhile(() => true);
      if (won) return this.#promote(won);
    } finally {
      await calls.hangUp();
    }
    throw lie ? new ProofError(lie) : new UnreachableError(`Quay gave no answer: ${silence}`);
  }

  /** Puts the node that has answered first, unless the answer showed that it was replaced. */
  #promote<T>({ url, answer }: { url: string; answer: T }): T {
    if (this.#urls.includes(url)) this.#urls = [url, ...this.#without(url)];
    return answer;
  }

  /** Asks every node at once, and waits for them all. */
  askAll<T>(question: (node: Node) => Promise<T>): Promise<PromiseSettledResult<T>[]> {
    const signal = AbortSignal.timeout(Math.min(PATIENCE_MS.read, this.timeoutMs));
    return Promise.allSettled(this.#urls.map((url) => question(new Node(url, signal))));
  }

  /** Puts a node last of its kind, and the sequencers first. */
  #demote(url: string): void {
    if (!this.#urls.includes(url)) return;
    const rank = (it: string) => (this.#sequencers.includes(it) ? 0 : 1);
    this.#urls = [...this.#without(url), url].sort((one, other) => rank(one) - rank(other));
  }

  #without(url: string): string[] {
    return this.#urls.filter((other) => other !== url);
  }
}
