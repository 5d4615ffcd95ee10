// The card that the wallet leads with: from, to, how much, and what arrives when.

import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { explain } from "../model/errors.ts";
import { coins } from "../model/format.ts";
import { useSite } from "../site.ts";
import { type Live, useLive, useSettled } from "../ui/hooks.ts";
import { Icon } from "../ui/Icon.tsx";
import { Notice } from "../ui/parts.tsx";
import { type Account, balanceOn, type Ledger } from "./account.ts";
import { AmountField, Figure } from "./Amounts.tsx";
import { useDepositing } from "./Depositing.tsx";
import type { Direction, Preview } from "./direction.ts";
import { useAmount } from "./inputs.ts";
import { Review } from "./Review.tsx";
import { useWithdrawing } from "./Withdrawing.tsx";

const TYPING_PAUSE_MS = 250;

export function MovePanel({ account }: { account: Account }) {
  const { parameters, pollMs } = useSite();
  const [isDeposit, setDeposit] = useState(true);
  const { deposit_min, withdrawal_min } = parameters.settings;
  const least = isDeposit ? deposit_min : withdrawal_min;
  const amount = useAmount(least);
  const [depositing, withdrawing] = [
    useDepositing(account, amount),
    useWithdrawing(account, amount),
  ];
  const way = isDeposit ? depositing : withdrawing;

  const asked = [way.noun, way.terms, amount.value].join();
  const settled = useSettled(asked, TYPING_PAUSE_MS);
  const quote = async () => ({
    asked,
    preview: amount.value === null ? null : await way.preview(amount.value),
  });
  const live = useLive(quote, 6 * pollMs, [settled]);
  const isCurrent = live.value?.asked === asked && live.error === undefined;
  const preview = { ...live, value: (isCurrent && live.value?.preview) || undefined };

  const isStopped = account.isQuayDown || account.quay.value?.hasDeepReorg === true;

  const propose = async () => {
    const units = amount.take();
    return units === null ? null : way.propose(units);
  };
  const onDone = () => {
    amount.setText("");
    account.refresh();
  };
  return (
    <Review
      noun={way.noun}
      holdsWhile={way.terms}
      {...{ account, propose, onDone }}
      footer={way.footer}
    >
      <div class="route">
        <Side end="From" ledger={way.from} account={account}>
          <AmountField label="Amount" input={amount} max={way.max} />
        </Side>
        <button
          type="button"
          class="swap"
          aria-label="Swap direction"
          onClick={() => setDeposit(!isDeposit)}
        >
          <Icon name="swap" />
        </button>
        <Side end="To" ledger={way.to} account={account}>
          <Arrival {...{ way, preview, least, isStopped }} />
        </Side>
      </div>
      {way.options}
      {preview.value?.warning && <Notice tone="attention">{preview.value.warning}</Notice>}
    </Review>
  );
}

function Side(props: {
  end: string;
  ledger: Ledger;
  account: Account;
  children: ComponentChildren;
}) {
  const { end, ledger } = props;
  const balance = balanceOn(props.account, ledger);
  return (
    <div class="side" role="group" aria-label={`${end} ${ledger}`}>
      <div class="side-head">
        <span class="hint">{end}</span>
        <span class={`ledger ${ledger.toLowerCase()}`}>{ledger}</span>
        {balance !== undefined && (
          <span class="hint held">
            Balance <Figure units={balance} />
          </span>
        )}
      </div>
      {props.children}
    </div>
  );
}

function Arrival({
  way,
  preview,
  least,
  isStopped,
}: {
  way: Direction;
  preview: Live<Preview>;
  least: number;
  isStopped: boolean;
}) {
  const { value, error } = preview;
  return (
    <div class="arrival" aria-live="polite">
      <p>
        <span class="hint">You get</span>{" "}
        <span class={`figure ${value ? "" : "unknown"}`}>
          <Figure units={value?.gets ?? 0} /> <small>coins</small>
        </span>{" "}
        {!isStopped && !value?.warning && (
          <strong class="when">in {value?.wait ?? way.usualWait}</strong>
        )}
      </p>
      <p class={error ? "problem" : "hint"}>
        {error ? explain(error) : (value?.fees ?? `The fees show from ${coins(least)} up.`)}
      </p>
    </div>
  );
}
