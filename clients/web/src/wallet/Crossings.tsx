import { type Crossing, isFinished } from "../model/crossing.ts";
import { depositCrossings } from "../model/deposit.ts";
import { withdrawalCrossing } from "../model/withdrawal.ts";
import { useSite } from "../site.ts";
import { Button, Card, Loading } from "../ui/parts.tsx";
import type { Account } from "./account.ts";
import { Timeline } from "./Timeline.tsx";

export function Crossings({ account }: { account: Account }) {
  const burialBlocks = useSite().parameters.settings.params.burial_blocks;
  const [quay, keelchain] = [account.quay.value, account.keelchain.value];
  const clock = {
    height: Math.max(keelchain?.height ?? 0, quay?.keelchainHeight ?? 0),
    burialBlocks,
  };
  const isQuayFresher = account.keelchain.error !== undefined && !account.isQuayDown;
  const payments = isQuayFresher ? [] : (keelchain?.payments ?? []);
  const crossings = [
    ...(quay?.withdrawals ?? []).map((row) => withdrawalCrossing(row, clock)),
    ...depositCrossings(quay?.deposits ?? [], payments, clock),
  ].sort(inOrderOfInterest);
  const height = clock.height > 0 && <span class="hint">Keelchain block {clock.height}</span>;
  return (
    <Card title="Crossings" aside={height}>
      {crossings.length > 0 ? (
        <ul class="crossings">
          {crossings.map((crossing) => (
            <Timeline key={crossing.id} crossing={crossing} account={account} />
          ))}
        </ul>
      ) : quay || account.quay.error ? (
        <p class="empty">
          <strong>
            {quay ? "Nothing has crossed lately" : "No deposit is waiting on Keelchain"}
          </strong>
          Each deposit and withdrawal gets a timeline here.
        </p>
      ) : (
        <Loading>Looking for your crossings…</Loading>
      )}
      {quay?.hasOlder && <Button onClick={account.showOlder}>Show older</Button>}
    </Card>
  );
}

function inOrderOfInterest(one: Crossing, other: Crossing): number {
  return Number(isFinished(one)) - Number(isFinished(other)) || other.height - one.height;
}
