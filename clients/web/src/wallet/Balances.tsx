import { parseCoins } from "@ferrybridge/client";
import { type Crossing, isUnderWay } from "../model/crossing.ts";
import { amount } from "../model/format.ts";
import { ask, type DevnetAct } from "../model/server.ts";
import { useSite } from "../site.ts";
import { type Live, useTask } from "../ui/hooks.ts";
import { Icon } from "../ui/Icon.tsx";
import { Button, Card, Outcome } from "../ui/parts.tsx";
import type { Account } from "./account.ts";
import { Figure } from "./Amounts.tsx";

const FAUCET_COINS = "10";

/** There is no `onLock` for a wallet without a passphrase. */
export function Balances(props: { account: Account; crossings: Crossing[]; onLock?: () => void }) {
  const { keys, quay, keelchain, isQuayDown } = props.account;
  const { hasControls } = useSite();
  const reserved = keelchain.value?.reserved ?? 0;
  const faucet = useTask();
  const gift: DevnetAct = {
    act: "faucet",
    address: keys.address,
    amount: parseCoins(FAUCET_COINS),
  };
  const deposits = props.crossings.filter((it) => it.kind === "deposit" && isUnderWay(it));
  const actions = (
    <div class="row">
      {hasControls && (
        <Button
          isBusy={faucet.isBusy}
          onClick={() => faucet.run(async () => void (await ask("devnet", gift)))}
        >
          Get {FAUCET_COINS} test coins
        </Button>
      )}
      {props.onLock && <Button onClick={props.onLock}>Lock</Button>}
    </div>
  );
  return (
    <Card title="Your coins" class="balances" aside={actions}>
      <div class="tiles">
        <section class="on-keelchain" aria-label="On Keelchain">
          <h3>On Keelchain</h3>
          <Balance live={keelchain} arriving={keelchain.value?.arriving ?? 0} />
          {keelchain.value?.isWhole === false && <p class="hint">More may be on the way.</p>}
          {reserved > 0 && <p class="hint">and {amount(reserved)} held to repay a lender</p>}
        </section>
        <section class="on-quay" aria-label="On Quay">
          <h3>On Quay</h3>
          <Balance live={quay} arriving={deposits.reduce((sum, it) => sum + it.value, 0)} />
          {quay.value && (
            <span class="proof">
              <Icon name={isQuayDown ? "alert" : "shield"} />
              {isQuayDown ? "Last proven balance" : "Proof checked"}
            </span>
          )}
        </section>
      </div>
      <Outcome task={faucet} />
    </Card>
  );
}

function Balance({ live, arriving }: { live: Live<{ balance: number }>; arriving: number }) {
  if (!live.value) return <p class="balance unknown">{live.error ? "Unknown" : "Checking…"}</p>;
  return (
    <>
      <p class="balance">
        <Figure units={live.value.balance} />
      </p>
      {arriving > 0 && <p class="hint">and {amount(arriving)} on the way</p>}
    </>
  );
}
