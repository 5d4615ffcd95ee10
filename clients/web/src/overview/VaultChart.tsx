import { useState } from "preact/hooks";
import { stairs, ticks } from "../model/chart.ts";
import { amount, coins } from "../model/format.ts";
import type { Sample } from "../model/server.ts";
import { Badge, Card } from "../ui/parts.tsx";

/** The drawing is this many units each way, and is stretched to fit. */
const SIDE = 1000;

export function VaultChart({ samples, isStill }: { samples: Sample[]; isStill: boolean }) {
  const [first, last] = [samples[0], samples.at(-1)];
  const verdict = last && (
    <Badge tone={last.buried < last.minted ? "bad" : isStill ? "neutral" : "good"}>
      {last.buried >= last.minted ? "Fully backed" : `Short by ${coins(last.minted - last.buried)}`}
    </Badge>
  );
  return (
    <Card title="Minted against buried" aside={verdict}>
      {first && last && first !== last ? (
        <Plot samples={samples} first={first} last={last} />
      ) : (
        <p class="empty">The chart starts with the next Keelchain block.</p>
      )}
    </Card>
  );
}

function Plot({ samples, first, last }: { samples: Sample[]; first: Sample; last: Sample }) {
  const [pointedHeight, point] = useState<number | null>(null);
  const values = samples.flatMap((sample) => [sample.minted, sample.buried]);
  const levels = ticks(Math.min(...values), Math.max(...values));
  const [bottom, top] = [Math.min(...levels), Math.max(...levels)];
  const blocks = last.height + 1 - first.height;
  const x = (height: number) => (SIDE * (height - first.height)) / blocks;
  const y = (units: number) => (SIDE * (top - units)) / (top - bottom);
  const line = (series: "minted" | "buried") =>
    `${stairs(samples.map((it) => [x(it.height), y(it[series])]))}H${SIDE}`;
  const shown = samples.findLast((it) => it.height <= (pointedHeight ?? last.height)) ?? first;
  const follow = (event: PointerEvent & { currentTarget: Element }) => {
    const box = event.currentTarget.getBoundingClientRect();
    point(first.height + Math.floor((blocks * (event.clientX - box.left)) / box.width));
  };
  const summary =
    `From block ${first.height} to ${last.height}, coins minted went from ${amount(first.minted)} to ` +
    `${amount(last.minted)}, and coins buried from ${amount(first.buried)} to ${amount(last.buried)}.`;
  return (
    <figure class="chart">
      <figcaption>
        <span class="key buried">Buried {amount(shown.buried)}</span>
        <span class="key minted">Minted {amount(shown.minted)}</span>
        <span>at block {shown.height}</span>
      </figcaption>
      <div class="levels" aria-hidden="true">
        {levels.toReversed().map((level) => (
          <span key={level}>{amount(level)}</span>
        ))}
      </div>
      <svg
        viewBox={`0 0 ${SIDE} ${SIDE}`}
        preserveAspectRatio="none"
        role="img"
        aria-label={summary}
        onPointerMove={follow}
        onPointerLeave={() => point(null)}
      >
        <path class="grid" d={levels.map((level) => `M0 ${y(level)}H${SIDE}`).join("")} />
        <path class="area" d={`${line("buried")}V${SIDE}H0z`} />
        <path class="buried" d={line("buried")} />
        <path class="minted" d={line("minted")} />
        {pointedHeight !== null && <path class="cursor" d={`M${x(shown.height)} 0V${SIDE}`} />}
      </svg>
      <div class="heights" aria-hidden="true">
        <span>Keelchain block {first.height}</span>
        <span>{last.height}</span>
      </div>
    </figure>
  );
}
