import { type Clock, type Crossing, isFinished, isUnderWay, stopped } from "../model/crossing.ts";
import { depositCrossings, isMinted } from "../model/deposit.ts";
import { hashOf } from "../model/explorer.ts";
import { coins } from "../model/format.ts";
import { withdrawalCrossing } from "../model/withdrawal.ts";
import { useSite } from "../site.ts";
import { Button, Card, Loading, Notice } from "../ui/parts.tsx";
import type { Account } from "./account.ts";
import { KeelchainPayment } from "./KeelchainPayment.tsx";
import { Timeline } from "./Timeline.tsx";
import { Transfer } from "./Transfer.tsx";
import { NotifyMe } from "./UnderWay.tsx";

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

export function Crossings(props: { account: Account; crossings: Crossing[]; clock: Clock }) {
  const { account, crossings, clock } = props;
  const [quay, transfers] = [account.quay.value, account.transfers.value?.items ?? []];
  const { balance, arriving } = account.keelchain.value ?? {};
  // A deposit that Keelchain has is among the crossings.
  const sent = (account.keelchain.value?.sent ?? []).filter(
    ({ txid, address, state }) =>
      !["waiting", "mined", "buried"].includes(state) ||
      (address !== account.address.value && !crossings.some((it) => it.id === `${txid}:0`)),
  );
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
      {crossings.length + sent.length + transfers.length > 0 ? (
        <ul class="crossings">
          {crossings.map((crossing) => (
            <Timeline key={crossing.id} crossing={crossing} account={account} />
          ))}
          {sent.map((item) => (
            <KeelchainPayment key={item.txid} item={item} />
          ))}
          {transfers.map((item) => (
            <Transfer key={item.request} item={item} own={account.wallet.account} />
          ))}
        </ul>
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
    isFast: account.isFast.value,
  };
  const isQuayFresher = account.keelchain.error !== undefined && !account.isQuayDown;
  const lagBlocks = clock.height - (quay?.keelchainHeight ?? -Infinity);
  const payments = (isQuayFresher ? [] : (keelchain?.payments ?? [])).filter(
    (payment) => !isMinted(payment, lagBlocks, burialBlocks),
  );
  const crossings = [
    ...(quay?.withdrawals ?? []).map((row) =>
      withdrawalCrossing(row, clock, keelchain?.payouts.get(row.id)),
    ),
    ...depositCrossings(quay?.deposits ?? [], payments, clock),
  ]
    .filter((it) => !isFinished(it) || it.height >= (quay?.reachedHeight ?? 0))
    .sort(inOrderOfInterest);
  const why = quay?.hasDeepReorg ? "halted" : account.isQuayDown ? "down" : null;
  return { crossings: why ? crossings.map((it) => stopped(it, why)) : crossings, clock };
}

function inOrderOfInterest(one: Crossing, other: Crossing): number {
  return Number(isFinished(one)) - Number(isFinished(other)) || other.height - one.height;
}
