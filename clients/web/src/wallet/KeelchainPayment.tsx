import type { ListedPayment } from "@ferrybridge/client";
import { coins, shorten } from "../model/format.ts";
import { Icon } from "../ui/Icon.tsx";
import { Badge, Facts, type Tone } from "../ui/parts.tsx";

const STATES: Record<ListedPayment["state"], [string, Tone]> = {
  waiting: ["Not mined yet", "busy"],
  mined: ["Mined", "neutral"],
  buried: ["Paid", "neutral"],
  dropped: ["Dropped", "attention"],
  giving_up: ["Not made so far", "attention"],
  given_up: ["Never made", "neutral"],
};

/** A payment that this browser signed on Keelchain. */
export function KeelchainPayment({ item }: { item: ListedPayment }) {
  const [status, tone] = STATES[item.state];
  const rows: Parameters<typeof Facts>[0]["rows"] = [
    ["To", <code>{item.address}</code>],
    ["Transaction", <code>{item.txid}</code>],
  ];
  if (item.cancellationFee) rows.push(["Fee for giving it up", coins(item.cancellationFee)]);
  return (
    <li aria-label={`Keelchain payment of ${coins(item.amount)}`}>
      <details>
        <summary>
          <span class="direction withdrawal">
            <Icon name="up" />
          </span>
          <span class="what">
            <strong>{coins(item.amount)}</strong>
            <span class="hint">To {shorten(item.address)}</span>
          </span>
          <Badge tone={tone}>{status}</Badge>
          <Icon name="chevron" />
        </summary>
        <div class="stack">
          <Facts rows={rows} />
        </div>
      </details>
    </li>
  );
}
