import type { ComponentChildren } from "preact";
import { ask, type Devnet, type DevnetAct, type Outage } from "./model/server.ts";
import { useSite } from "./site.ts";
import { useLive, useTask } from "./ui/hooks.ts";
import { Button, Card, Outcome } from "./ui/parts.tsx";

const REORG_DEPTH = 3;
const OUTAGES: Record<Outage, { button: string; outcome: string }> = {
  operators: { button: "Stop the operators", outcome: "Every operator is down. Try a withdrawal." },
  bridge: { button: "Stop Quay too", outcome: "Quay and every operator are down. Try a deposit." },
  none: { button: "Start everything", outcome: "The stopped nodes are starting." },
};

/**
 * Attacks for a newcomer to watch. Only a devnet's own server has the route behind them. An idle
 * wallet polls nothing, so there they are read again when their user comes near.
 */
export function DevnetControls({ isPolled = false }) {
  const { pollMs } = useSite();
  const devnet = useLive(
    () => ask<Devnet>("devnet"),
    (hasFailed) => (hasFailed || isPolled ? 4 * pollMs : Infinity),
  );
  const task = useTask();
  const act = (act: DevnetAct, outcome: string) => () =>
    task.run(async () => {
      await ask("devnet", act);
      devnet.refresh();
      return outcome;
    });
  const { outage = "none", false_claims_left = 1 } = devnet.value ?? {};
  const outageButton = (of: Outage) => (
    <Button onClick={act({ act: "outage", of }, OUTAGES[of].outcome)} isOff={of === outage}>
      {OUTAGES[of].button}
    </Button>
  );
  const falseClaim =
    "An operator is turning bad. Its claim appears under Claims on the Bridge page.";
  return (
    <Card title="Try to break it" class="devnet" aside={<span class="hint">Only on a devnet</span>}>
      <div class="attacks" onPointerEnter={devnet.refresh} onFocusIn={devnet.refresh}>
        <Attack text="Keelchain gains a block now, or loses its newest. Crossings follow.">
          <Button onClick={act({ act: "mine", blocks: 1 }, "Keelchain has one more block.")}>
            Mine a block
          </Button>
          <Button
            onClick={act(
              { act: "reorg", depth: REORG_DEPTH },
              `Keelchain has lost ${REORG_DEPTH} blocks to a longer branch.`,
            )}
          >
            Inject a reorg
          </Button>
        </Attack>
        <Attack
          text={
            false_claims_left > 0
              ? "An operator claims a lot that it isn't owed, and loses its bond and seat."
              : "No more operators can be spared. Start a new devnet to see it again."
          }
        >
          <Button onClick={act({ act: "false_claim" }, falseClaim)} isOff={false_claims_left === 0}>
            Make a false claim
          </Button>
        </Attack>
        <Attack text="Withdrawals can then be reclaimed, and deposits refunded.">
          {outageButton(outage === "none" ? "operators" : "bridge")}
          {outageButton("none")}
        </Attack>
      </div>
      <Outcome task={task} />
    </Card>
  );
}

function Attack({ text, children }: { text: string; children: ComponentChildren }) {
  return (
    <div>
      <div class="row">{children}</div>
      <p class="hint">{text}</p>
    </div>
  );
}
