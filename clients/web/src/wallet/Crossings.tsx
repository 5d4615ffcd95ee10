import type { Payment } from "@ferrybridge/client";
import { type Clock, type Crossing, isFinished, isUnderWay, stopped } from "../model/crossing.ts";
import { depositCrossings, isMinted } from "../model/deposit.ts";
import { hashOf } from "../model/explorer.ts";
import { coins, count } from "../model/format.ts";
import { withdrawalCrossing } from "../model/withdrawal.ts";
import { useSite } from "../site.ts";
import { Button, Card, Loading, Notice } from "../ui/parts.tsx";
import type { Account } from "./account.ts";
import { useActivity } from "./ActivityList.tsx";
import { NotifyMe } from "./UnderWay.tsx";

/** Anyone can pay a deposit address dust, and a timeline for each would stall the page. */
const SMALL_DEPOSITS_SHOWN = 20;

/** A refund or a reclaim that is due is announced above everything else, so that it is found. */
export function Due({ crossings }: { crossings: Crossing[] }) {
  const due = crossings.filter((crossing) => crossing.exit?.open);
  if (due.length === 0) return null;
  const total = due.reduce((sum, crossing) => sum + crossing.value, 0);
  const show = () =>
    document.querySelector<HTMLElement>(".crossings [data-is-due] summary")?.focus();
  return (
    <Notice tone="attention" title={`You can take back ${coins(total)} that didn't cross.`}>
      <button type="button" onClick={show}>
        Show me
      </button>
    </Notice>
  );
}

export function Crossings(props: {
  account: Account;
  crossings: Crossing[];
  clock: Clock;
  unlisted: Payment[];
}) {
  const { account, crossings, clock } = props;
  const quay = account.quay.value;
  const { balance, arriving } = account.keelchain.value ?? {};
  const rows = useActivity(account, crossings, clock.height);
  const isUnused = account.transfers.value && !quay?.balance && !balance && !arriving;
  const height = clock.height > 0 && <span class="hint">Keelchain block {clock.height}</span>;
  return (
    <Card
      title="Activity"
      class="activity"
      aside={
        <>
          {crossings.some(isUnderWay) && <NotifyMe />}
          {height}
        </>
      }
    >
      {rows.length > 0 ? (
        <ul class="crossings">{rows}</ul>
      ) : quay || account.quay.error ? (
        <p class="empty">
          <strong>
            {!quay
              ? "No deposit is waiting on Keelchain"
              : isUnused
                ? "Nothing has moved lately"
                : "No deposit or withdrawal lately"}
          </strong>
          Each deposit and withdrawal gets a timeline here.
        </p>
      ) : (
        <Loading>Looking for your activity…</Loading>
      )}
      {props.unlisted.length > 0 && (
        <p class="hint">
          Not shown: {count(props.unlisted.length, "more deposit")} too small to cross, of{" "}
          {coins(props.unlisted.reduce((sum, payment) => sum + payment.value, 0))} in all.{" "}
          <code>ferry wallet refund</code> takes them back once they time out.
        </p>
      )}
      {quay?.hasOlder && <Button onClick={account.showOlder}>Show older</Button>}
      {quay && !quay.hasArchive && (
        <p class="hint">No indexer has it all, so older activity may be missing.</p>
      )}
      {quay && account.transfers.error !== undefined && (
        <p class="hint">No indexer answers, so payments on Quay may be missing.</p>
      )}
      {quay && account.transfers.value?.isWhole === false && (
        <p class="hint">No indexer proves them all, so payments on Quay may be missing.</p>
      )}
      <p class="more">
        <a href={hashOf({ name: { type: "account", id: account.wallet.account } })}>
          See older payments too, with dates
        </a>
      </p>
    </Card>
  );
}

export function useCrossings(account: Account) {
  const { settings, network } = useSite().parameters;
  const burialBlocks = settings.params.burial_blocks;
  const [quay, keelchain] = [account.quay.value, account.keelchain.value];
  const clock = {
    height: Math.max(keelchain?.height ?? 0, quay?.keelchainHeight ?? 0),
    burialBlocks,
    quayFee: network.fee,
  };
  const isQuayFresher = account.keelchain.error !== undefined && !account.isQuayDown;
  const lagBlocks = clock.height - (quay?.keelchainHeight ?? -Infinity);
  const payments = (isQuayFresher ? [] : (keelchain?.payments ?? [])).filter(
    (payment) => !isMinted(payment, lagBlocks, burialBlocks),
  );
  const isSmall = (payment: Payment) => payment.value < settings.deposit_min && !payment.spender;
  const small = payments.filter(isSmall).sort((one, other) => other.value - one.value);
  const unlisted = small.splice(SMALL_DEPOSITS_SHOWN);
  const listed = [...payments.filter((payment) => !isSmall(payment)), ...small];
  const crossings = [
    ...(quay?.withdrawals ?? []).map((row) =>
      withdrawalCrossing(row, clock, keelchain?.payouts.get(row.id)),
    ),
    ...depositCrossings(quay?.deposits ?? [], listed, clock),
  ]
    .filter((it) => !isFinished(it) || it.height >= (quay?.reachedHeight ?? 0))
    .sort(inOrderOfInterest);
  const why = quay?.hasDeepReorg ? "halted" : account.isQuayDown ? "down" : null;
  return { crossings: why ? crossings.map((it) => stopped(it, why)) : crossings, clock, unlisted };
}

function inOrderOfInterest(one: Crossing, other: Crossing): number {
  return Number(isFinished(one)) - Number(isFinished(other)) || other.height - one.height;
}
