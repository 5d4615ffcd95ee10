import { useRef, useState } from "preact/hooks";
import { shown } from "../explorer/Entry.tsx";
import {
  type Crossing,
  isFinished,
  nameOf,
  setback,
  type Step,
  timeLeft,
} from "../model/crossing.ts";
import { coins, wait } from "../model/format.ts";
import { useSite } from "../site.ts";
import { useTask } from "../ui/hooks.ts";
import { Icon } from "../ui/Icon.tsx";
import { Badge, Button, Facts, Notice, Outcome } from "../ui/parts.tsx";
import type { Account } from "./account.ts";
import { Cancelling } from "./Cancelling.tsx";
import { Refunding } from "./Refunding.tsx";
import { SpeedUp } from "./SpeedUp.tsx";

export function Timeline({ crossing, account }: { crossing: Crossing; account: Account }) {
  const [wasUnderWay] = useState(!isFinished(crossing));
  const seen = useRef({ crossing, note: null as string | null });
  const note = setback(seen.current.crossing, crossing) ?? seen.current.note;
  seen.current = { crossing, note: isFinished(crossing) ? null : note };
  const summary = useRef<HTMLElement>(null);
  const route = crossing.kind === "deposit" ? "Keelchain to Quay" : "Quay to Keelchain";
  const left = timeLeft(crossing, useSite().blockMs);
  return (
    <li aria-label={nameOf(crossing)} data-is-due={crossing.exit?.open || undefined}>
      <details open={wasUnderWay}>
        <summary ref={summary}>
          <span class={`direction ${crossing.kind}`}>
            <Icon name={crossing.kind === "deposit" ? "down" : "up"} />
          </span>
          <span class="what">
            <strong>{coins(crossing.value)}</strong>
            <span class="hint">{route}</span>
          </span>
          <span class="standing" aria-live="polite">
            <Badge tone={crossing.tone}>{crossing.status}</Badge>
            {left && <span class="left">{left}</span>}
          </span>
          <Icon name="chevron" />
        </summary>
        <div class="stack">
          <ol class="steps">
            {crossing.steps.map((step, index) => (
              <StepItem key={index} step={step} place={index - crossing.done} />
            ))}
          </ol>
          {seen.current.note && <Notice tone="neutral">{seen.current.note}</Notice>}
          {crossing.left === "underpaid" && (
            <SpeedUp account={account} txid={crossing.id.split(":")[0]!} />
          )}
          {crossing.kind === "withdrawal" && (
            <Cancelling
              account={account}
              id={Number(crossing.id)}
              isQueued={crossing.mayCancel === true}
              onTaken={() => summary.current?.focus()}
            />
          )}
          {(crossing.exit || crossing.mayBump) && (
            <Exit {...{ crossing, account }} onTaken={() => summary.current?.focus()} />
          )}
          <Facts rows={crossing.facts.map(([label, value]) => [label, shown(value)])} />
        </div>
      </details>
    </li>
  );
}

/** `place` is negative for a step that is done, and zero for the one under way. */
function StepItem({ step, place }: { step: Step; place: number }) {
  const [depth, needed] = step.depth ?? [];
  return (
    <li class={place < 0 ? "done" : ""} aria-current={place === 0 ? "step" : undefined}>
      <span class="marker">{place < 0 && <Icon name="check" />}</span>
      <span>
        {step.title}
        <span class="visually-hidden">{place < 0 ? ": done" : ": not yet"}</span>
      </span>
      {place === 0 && (
        <span class="hint">
          {step.depth && <progress value={depth} max={needed} aria-label="Confirmations" />}
          {step.depth ? `${depth} of ${needed} confirmations` : step.detail}
        </span>
      )}
    </li>
  );
}

function Exit(props: { crossing: Crossing; account: Account; onTaken: () => void }) {
  const { crossing, account } = props;
  const { blockMs, parameters } = useSite();
  const task = useTask();
  const { wallet } = account;
  const isDeposit = crossing.kind === "deposit";
  if (crossing.exit?.open === false) {
    const verb = isDeposit ? "refund" : "reclaim";
    return (
      <p class="hint">
        If it doesn't arrive, you can {verb} it in {wait(crossing.exit.inBlocks, blockMs)}.
      </p>
    );
  }
  if (isDeposit) {
    const isBump = crossing.mayBump === true;
    return <Refunding {...{ account, isBump }} outpoint={crossing.id} onTaken={props.onTaken} />;
  }
  const reclaim = (form: "on_quay" | "from_vault") => () =>
    task.run(async () => {
      await wallet.reclaim(Number(crossing.id), form);
      props.onTaken();
      account.refresh();
    });
  const { escape_blocks, veto_operators } = parameters.settings.params;
  const mayEscape = veto_operators === 0;
  return (
    <>
      <div class="row">
        <Button isPrimary isBusy={task.isBusy} onClick={reclaim("on_quay")}>
          Reclaim on Quay
        </Button>
        {mayEscape && (
          <Button isOff={task.isBusy} onClick={reclaim("from_vault")}>
            Pay it from the vault
          </Button>
        )}
      </div>
      {mayEscape && <p class="hint">The vault pays only after {wait(escape_blocks, blockMs)}.</p>}
      <Outcome task={task} />
    </>
  );
}
