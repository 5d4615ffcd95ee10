import type { TransferItem } from "@ferrybridge/client";
import { shown } from "../explorer/Entry.tsx";
import { coins, date, shorten } from "../model/format.ts";
import { invoiceInMemo } from "../model/invoice.ts";
import { Icon } from "../ui/Icon.tsx";
import { Badge, Facts } from "../ui/parts.tsx";

/** A proven payment on Quay, from or to the account `own`. */
export function Transfer({ item, own }: { item: TransferItem; own: string }) {
  const isSent = item.from === own;
  const [status, side, other] = isSent ? ["Sent", "To", item.to] : ["Received", "From", item.from];
  const lock = item.leg && item.leg !== "payment" ? item.key : null;
  const rows: Parameters<typeof Facts>[0]["rows"] = [
    lock
      ? ["Lock", shown({ type: "request", id: lock })]
      : [side, shown({ type: "account", id: other })],
  ];
  const invoice = invoiceInMemo(item.memo);
  if (invoice) rows.push(["Invoice", shown({ invoice: invoice.code })]);
  else if (item.memo) rows.push(["Memo", <q dir="auto">{item.memo}</q>]);
  if (isSent && !item.leg) rows.push(["Fee", coins(item.fee)]);
  rows.push(["When", date(item.time_ms)]);
  return (
    <li aria-label={`${status} payment of ${coins(item.amount)}`}>
      <details>
        <summary>
          <span class={`direction ${isSent ? "withdrawal" : "deposit"}`}>
            <Icon name={isSent ? "up" : "down"} />
          </span>
          <span class="what">
            <strong>{coins(item.amount)}</strong>
            <span class="hint">
              {side} {lock ? "a lock" : shorten(other)}
            </span>
          </span>
          <Badge tone={isSent ? "neutral" : "good"}>{status}</Badge>
          <Icon name="chevron" />
        </summary>
        <div class="stack">
          <Facts rows={rows} />
        </div>
      </details>
    </li>
  );
}
