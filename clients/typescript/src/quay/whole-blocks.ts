// Proving all of a block's requests with one call, for an account that has many of them.

import { hex } from "@scure/base";
import { demand, ForkError, RefusedError } from "../errors.ts";
import type { Header, Hex } from "../types.ts";
import type { Quay, Status } from "./client.ts";
import { raw32, Reader } from "./codec.ts";
import type { Node } from "./nodes.ts";
import { rootOf, shows } from "./trie.ts";

/** A full block takes far longer to check than one request, so this many are first proven singly. */
const SINGLY_MAX = 8;
/** Each indexer's list may be at another block. */
const BLOCKS_KEPT = 8;

/** A block's date, and the requests that it accepted. */
type Accepted = { time_ms: number; ids: Set<Hex> };

export class WholeBlocks {
  readonly #blocks = new Map<number, { asked: number; accepted?: Promise<Accepted | null> }>();

  constructor(private readonly quay: Quay) {}

  /** Whether the block with this height and date is proven to have accepted `id`. False proves nothing. */
  async accepts(
    { height, time_ms }: Pick<Header, "height" | "time_ms">,
    id: Hex,
    indexer: () => Node,
  ): Promise<boolean> {
    const block = this.#blocks.get(height) ?? { asked: 0 };
    this.#blocks.set(height, block);
    if (this.#blocks.size > BLOCKS_KEPT) this.#blocks.delete(this.#blocks.keys().next().value!);
    if (++block.asked <= SINGLY_MAX) return false;
    block.accepted ??= this.#fetch(height, id, indexer).catch((error) => {
      if (error instanceof ForkError) throw error;
      return null;
    });
    const accepted = await block.accepted;
    return accepted?.time_ms === time_ms && accepted.ids.has(id);
  }

  async #fetch(height: number, id: Hex, indexer: () => Node): Promise<Accepted> {
    const [node, path] = [indexer(), `/v1/history/request/${id}/proof`];
    const query = { whole_block: true, framed: true };
    const status: Status & { encoded_outcomes: Hex } = await node.call(path, query);
    const outcome = await this.quay.checkOutcome(node, id, status);
    demand(!(outcome instanceof RefusedError) && outcome.height === height, "it is another block");
    const from = new Reader(hex.decode(status.encoded_outcomes));
    const leaves = from.list(() => ({ key: from.blob(), value: from.blob() }));
    // The path that has just led to the certified root must lead to the list's.
    const [{ proof }, own] = [status.proof.outcomes[0]!, hex.decode(status.encoded_outcome)];
    demand(
      shows(proof, await rootOf(leaves), raw32(id), own),
      "those are not the block's outcomes",
    );
    const ids = leaves.filter(({ value }) => value[0] === 0).map(({ key }) => hex.encode(key));
    return { time_ms: this.quay.blockOf(outcome).time_ms, ids: new Set(ids) };
  }
}
