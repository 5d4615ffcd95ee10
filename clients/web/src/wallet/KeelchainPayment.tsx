import type { ListedPayment } from "@ferrybridge/client";
import { useRef } from "preact/hooks";
import type { Receipt } from "../model/receipts.ts";
import { coins, shorten } from "../model/format.ts";
import { Icon } from "../ui/Icon.tsx";
import { Badge, Facts, type Tone } from "../ui/parts.tsx";
import type { Account } from "./account.ts";
import { SpeedUp, SpeedUpCancellation } from "./SpeedUp.tsx";

const STATES: Record<ListedPayment["state"], [string, Tone]> = {
  waiting: ["Not mined yet", "busy"],
  mined: ["Mined", "neutral"],
  buried: ["Paid", "neutral"],
  dropped: ["Dropped", "attention"],
  giving_up: ["Not made so far", "attention"],
  given_up: ["Never made", "neutral"],
};

const STUCK: [string, Tone] = ["Fee too low", "attention"];

/** A payment that this browser signed on Keelchain. */
export function KeelchainPayment({ item, account }: { item: ListedPayment; account: Account }) {
  const { txid, state, isFeeTooLow } = item;
  const [status, tone] = isFeeTooLow && state === "waiting" ? STUCK : STATES[state];
  const isDeposit = account.wallet.isDepositAddress(item.address);
  // It opens when it gets stuck, and doesn't snap shut when that ends.
  const wasStuck = useRef(false);
  wasStuck.current ||= isFeeTooLow === true;
  const rows: Parameters<typeof Facts>[0]["rows"] = [
    ["To", <code>{item.address}</code>],
    ["Transaction", <code>{item.txid}</code>],
  ];
  if (item.cancellationFee) rows.push(["Fee for giving it up", coins(item.cancellationFee)]);
  return (
    <li
      aria-label={`${isDeposit ? "Unmade deposit" : "Keelchain payment"} of ${coins(item.amount)}`}
    >
      <details open={wasStuck.current}>
        <summary>
          <span class={`direction ${isDeposit ? "deposit" : "withdrawal"}`}>
            <Icon name={isDeposit ? "down" : "up"} />
          </span>
          <span class="what">
            <strong>{coins(item.amount)}</strong>
            <span class="hint">
              {isDeposit ? "Keelchain to Quay" : `To ${shorten(item.address)}`}
            </span>
          </span>
          <Badge tone={tone}>{status}</Badge>
          <Icon name="chevron" />
        </summary>
        <div class="stack">
          {isFeeTooLow && state === "waiting" && (
            <SpeedUp {...{ account, txid }} to={item.address} />
          )}
          {isFeeTooLow && state === "giving_up" && <SpeedUpCancellation {...{ account, txid }} />}
          <Facts rows={rows} />
        </div>
      </details>
    </li>
  );
}

/** Coins that someone else has paid to the wallet's Keelchain address. */
export function KeelchainReceipt({ item }: { item: Receipt }) {
  return (
    <li aria-label={`Keelchain receipt of ${coins(item.value)}`}>
      <details>
        <summary>
          <span class="direction deposit">
            <Icon name="down" />
          </span>
          <span class="what">
            <strong>{coins(item.value)}</strong>
            <span class="hint">To your Keelchain address</span>
          </span>
          <Badge tone="good">Received</Badge>
          <Icon name="chevron" />
        </summary>
        <div class="stack">
          <Facts
            rows={[
              ["Transaction", <code>{item.txid}</code>],
              ["Block", item.height],
            ]}
          />
        </div>
      </details>
    </li>
  );
}
