import { parseCoins } from "@ferrybridge/client";
import { amount } from "../model/format.ts";
import { ask, type DevnetAct } from "../model/server.ts";
import { useSite } from "../site.ts";
import { type Live, useTask } from "../ui/hooks.ts";
import { Icon } from "../ui/Icon.tsx";
import { Button, Copyable, Outcome } from "../ui/parts.tsx";
import type { Account } from "./account.ts";

const FAUCET_COINS = "10";

export function Balances({ account }: { account: Account }) {
  const { keys, wallet, quay, keelchain, isQuayDown } = account;
  const { hasControls } = useSite();
  const faucet = useTask();
  const gift: DevnetAct = {
    act: "faucet",
    address: keys.address,
    amount: parseCoins(FAUCET_COINS),
  };
  return (
    <div class="columns balances">
      <section class="card on-quay" aria-label="On Quay">
        <div class="card-head">
          <h2>On Quay</h2>
          {quay.value && (
            <span class="proof">
              <Icon name={isQuayDown ? "alert" : "shield"} />
              {isQuayDown ? "Last proven balance" : "Proof checked"}
            </span>
          )}
        </div>
        <Balance live={quay} />
        <Copyable label="Quay account" text={wallet.account} />
      </section>
      <section class="card" aria-label="On Keelchain">
        <div class="card-head">
          <h2>On Keelchain</h2>
          {hasControls && (
            <Button
              isBusy={faucet.isBusy}
              onClick={() => faucet.run(async () => void (await ask("devnet", gift)))}
            >
              Get {FAUCET_COINS} test coins
            </Button>
          )}
        </div>
        <Balance live={keelchain} />
        <Copyable label="Keelchain address" text={keys.address} />
        <Outcome task={faucet} />
      </section>
    </div>
  );
}

function Balance({ live }: { live: Live<{ balance: number; arriving?: number }> }) {
  if (!live.value) return <p class="balance unknown">{live.error ? "Unknown" : "Checking…"}</p>;
  const { balance, arriving } = live.value;
  return (
    <p class="balance">
      <data value={balance}>{amount(balance)}</data>{" "}
      <small>coins{arriving ? `, and ${amount(arriving)} on the way` : ""}</small>
    </p>
  );
}
