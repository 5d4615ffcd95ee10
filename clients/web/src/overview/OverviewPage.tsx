import { DevnetControls } from "../DevnetControls.tsx";
import { explain } from "../model/errors.ts";
import { amount } from "../model/format.ts";
import { standstill } from "../model/overview.ts";
import { ask, type Overview } from "../model/server.ts";
import { useSite } from "../site.ts";
import { useLive } from "../ui/hooks.ts";
import { Loading, Notice } from "../ui/parts.tsx";
import { Blocks } from "./Blocks.tsx";
import { Claims } from "./Claims.tsx";
import { Operators, Sequencers } from "./Members.tsx";
import { Trends } from "./Trends.tsx";
import { VaultChart } from "./VaultChart.tsx";

export function OverviewPage() {
  const { pollMs, hasControls } = useSite();
  const { value, error } = useLive(() => ask<Overview>("overview.json"), pollMs);
  return (
    <>
      <div class="page-head">
        <h1>The bridge, as it runs</h1>
        <p class="hint">
          One relay's account, from its own copy of Quay and its own Keelchain node.
        </p>
      </div>
      {error !== undefined && (
        <Notice tone="attention" title="These figures aren't being updated.">
          {explain(error)} This page keeps trying.
        </Notice>
      )}
      {value === null && (
        <p class="empty">Only a relay keeps these figures, and this node isn't one.</p>
      )}
      {value === undefined && !error && <Loading>Asking the relay…</Loading>}
      {value && <Figures overview={value} hasControls={hasControls} />}
    </>
  );
}

function Figures({ overview, hasControls }: { overview: Overview; hasControls: boolean }) {
  const { lateBlocks } = useSite();
  const { quay, keelchain, vault, operators } = overview;
  const height = keelchain.blocks.at(-1)?.height ?? quay.keelchain_height;
  const latest = vault.at(-1);
  const active = operators.filter((operator) => operator.standing === "active");
  const stopped = standstill(overview);
  const stats = [
    ["Minted on Quay", latest ? amount(latest.minted) : "…"],
    ["Buried in the vault", latest ? amount(latest.buried) : "…"],
    ["Operators active", `${active.length} of ${operators.length}`],
    ["Open claims", overview.claims.open],
  ];
  return (
    <>
      {quay.alarms.map((alarm) => (
        <Notice key={alarm} tone="bad" title="A trust assumption has failed:">
          {alarm}.
        </Notice>
      ))}
      {height - quay.keelchain_height >= lateBlocks && (
        <Notice tone="attention" title="Quay is down, or this relay is cut off from it.">
          It last saw Keelchain at block {quay.keelchain_height}, and its figures are from then.
        </Notice>
      )}
      {!overview.sees_keelchain && (
        <Notice tone="attention" title="This relay can't reach Keelchain.">
          The vault and the claims are as of block {height}.
        </Notice>
      )}
      {stopped && (
        <Notice tone="attention" title="The bridge is standing still.">
          {stopped}
        </Notice>
      )}
      <dl class="stats">
        {stats.map(([name, figure]) => (
          <div key={name}>
            <dt>{name}</dt>
            <dd>{figure}</dd>
          </div>
        ))}
      </dl>
      <VaultChart samples={vault} isStill={stopped !== null} />
      {hasControls && <DevnetControls isPolled />}
      <Trends />
      <div class="columns even">
        <Claims claims={overview.claims} height={height} />
        <Blocks chain={keelchain} nowMs={overview.time_ms} />
        <Operators operators={operators} />
        <Sequencers overview={overview} />
      </div>
    </>
  );
}
