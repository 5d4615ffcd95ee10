import { hashOf } from "../model/explorer.ts";
import { count, duration } from "../model/format.ts";
import type { Overview } from "../model/server.ts";
import { useSite } from "../site.ts";
import { Card } from "../ui/parts.tsx";

const BLOCKS_SHOWN = 10;

export function Blocks({ chain, nowMs }: { chain: Overview["keelchain"]; nowMs: number }) {
  const burialBlocks = useSite().parameters.settings.params.burial_blocks;
  const blocks = chain.blocks.slice(-BLOCKS_SHOWN);
  const tip = blocks.at(-1)?.height ?? 0;
  const reorg = chain.reorgs.at(-1);
  const kind = (height: number, index: number) => {
    const isNew = chain.reorgs.some((it) => height >= it.height && height < it.height + it.depth);
    return `${blocks.length - index >= burialBlocks ? "buried" : ""} ${isNew ? "replaced" : ""}`;
  };
  return (
    <Card
      title="Keelchain"
      aside={
        <a class="hint" href={hashOf({ name: { type: "keelchain_block", id: tip } })}>
          Block {tip}
        </a>
      }
    >
      <div class="stack">
        <ol class="blocks" aria-hidden="true">
          {blocks.map(({ height, hash, transactions }, index) => (
            <li
              key={hash}
              class={kind(height, index)}
              title={`Block ${height}: ${count(transactions, "transaction")}`}
            >
              {height % 1000}
            </li>
          ))}
        </ol>
        <p class="hint">
          Filled blocks are buried, {burialBlocks} deep or more. Only those move money on Quay, so a
          shallower reorg undoes nothing there.
        </p>
        <p aria-live="polite">
          {reorg
            ? `A reorg replaced ${count(reorg.depth, "block")}, from block ${reorg.height}`
            : "This relay has seen no reorg since it last started"}
          {reorg && <span aria-hidden="true">, {duration(nowMs - reorg.time_ms)} ago</span>}.
        </p>
      </div>
    </Card>
  );
}
