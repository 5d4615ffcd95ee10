// Asking for an amount, and what became of the invoices that this browser has made.

import { isLinkText, type ListedInvoice } from "@ferrybridge/client";
import { useEffect, useState } from "preact/hooks";
import { InvoiceFacts, SaveProof } from "../explorer/InvoiceFacts.tsx";
import { explain } from "../model/errors.ts";
import { coins, count, date } from "../model/format.ts";
import { standingOf } from "../model/invoice.ts";
import { useSite } from "../site.ts";
import { Choice, Field, Form, useInput } from "../ui/Form.tsx";
import { useInterval, useLive, useTask } from "../ui/hooks.ts";
import { Icon } from "../ui/Icon.tsx";
import { Badge, Button, Copyable, Notice, Outcome } from "../ui/parts.tsx";
import { QrCode } from "../ui/QrCode.tsx";
import type { Account } from "./account.ts";
import { checkQuayIsUp, useAmount } from "./inputs.ts";

const LIFETIMES_S = { "15 minutes": 900, "1 hour": 3_600, "1 day": 86_400, "30 days": 2_592_000 };
const LEDGERS = ["Quay or Keelchain", "Quay only"] as const;
const PAGE_SIZE = 10;

export function Requesting({ account }: { account: Account }) {
  const [{ pollMs }, { wallet }, task] = [useSite(), account, useTask()];
  const amount = useAmount(1);
  const message = useInput((text) => {
    if (isLinkText(text)) return text;
    throw new Error("that may have at most 200 bytes, and no control characters");
  });
  const [lifetime, setLifetime] = useState<keyof typeof LIFETIMES_S>("1 day");
  const [ledgers, setLedgers] = useState<(typeof LEDGERS)[number]>(LEDGERS[0]);
  const [[newest, setNewest], [limit, setLimit]] = [useState<string>(), useState(PAGE_SIZE)];
  const list = useLive(
    () => wallet.invoices.list({ limit, onlyOwn: true }),
    (hasFailed) => (hasFailed ? pollMs : Infinity),
    [wallet, limit],
  );
  const listed = list.value ?? [];
  // A payment changes a balance, but no news tells of an expiry.
  useEffect(list.refresh, [account.quay.value?.balance, account.keelchain.value]);
  useInterval(
    list.refresh,
    6 * pollMs,
    listed.some(({ state }) => state.is === "open"),
  );

  const make = async () => {
    const units = amount.take();
    const text = units === null ? null : message.take();
    if (units === null || text === null) return;
    const [expiresInS, quayOnly] = [LIFETIMES_S[lifetime], ledgers === "Quay only"];
    const made = await wallet.invoices.request({
      amount: units,
      message: text,
      expiresInS,
      quayOnly,
    });
    setNewest(made.link);
    [amount, message].forEach((input) => input.setText(""));
    list.refresh();
  };
  return (
    <>
      <Form onSubmit={() => task.run(make)}>
        <Field label="Amount to ask for" input={amount} placeholder="In coins" />
        <Field label="What it is for" input={message} placeholder="Optional" />
        <div class="row">
          <Choice
            label="Expires in"
            options={Object.keys(LIFETIMES_S) as (typeof lifetime)[]}
            value={lifetime}
            onChange={setLifetime}
          />
          <Choice label="Payable on" options={LEDGERS} value={ledgers} onChange={setLedgers} />
        </div>
        <div class="row">
          <Button isPrimary isBusy={task.isBusy}>
            Make an invoice
          </Button>
        </div>
        <Outcome task={task} />
      </Form>
      {list.error !== undefined && (
        <Notice tone="attention" title="Invoices' states can't be read.">
          {explain(list.error)}
        </Notice>
      )}
      {list.error !== undefined && newest && !listed.some(({ link }) => link === newest) && (
        <Payable link={newest} />
      )}
      {listed.length > 0 && (
        <ul class="crossings invoices" aria-label="Your invoices">
          {listed.map((item) => (
            <OwnInvoice
              key={item.link}
              {...{ item, account }}
              isOpen={item.link === newest}
              onChange={list.refresh}
            />
          ))}
        </ul>
      )}
      {listed.length === limit && (
        <div class="row">
          <Button onClick={() => setLimit(4 * limit)}>Show older invoices</Button>
        </div>
      )}
    </>
  );
}

interface Props {
  item: ListedInvoice;
  account: Account;
  isOpen: boolean;
  onChange: () => void;
}

function OwnInvoice({ item, account, isOpen, onChange }: Props) {
  const [{ invoice, state, link, message }, task] = [item, useTask()];
  const [status, tone] = standingOf(item, useSite().bridge.params.burial_blocks);
  // A QR code takes a while to draw, so only an opened row has one.
  const [isShown, show] = useState(isOpen);
  const close = async () => {
    checkQuayIsUp(account);
    await account.wallet.invoices.close(link);
    onChange();
  };
  return (
    <li aria-label={`Invoice for ${coins(invoice.amount)}`}>
      <details open={isShown} onToggle={(event) => show(event.currentTarget.open)}>
        <summary>
          <span class="what">
            <strong>{coins(invoice.amount)}</strong>
            <span class="hint" dir="auto">
              {message ?? `Until ${date(invoice.expiry_s * 1000)}`}
            </span>
          </span>
          <span role="status">
            <Badge tone={tone}>{status}</Badge>
          </span>
          <Icon name="chevron" />
        </summary>
        {isShown && (
          <div class="stack">
            {state.is === "open" && <Payable link={link} />}
            <InvoiceFacts {...{ invoice, state }} />
            {item.keelchain && (
              <p>
                Its Keelchain address has received {coins(item.keelchain.amount)},{" "}
                {count(item.keelchain.confirmations, "block")} deep. Quay can't see that.
              </p>
            )}
            {item.keelchain === undefined && (
              <p class="hint">Keelchain doesn't answer, so a payment there isn't shown.</p>
            )}
            <SaveProof {...{ invoice, state }} />
            {state.is === "open" && (
              <div class="row">
                <Button isBusy={task.isBusy} onClick={() => task.run(close)}>
                  Close it unpaid
                </Button>
                <span class="hint">It costs a request's fee, and stops only Quay's payment.</span>
              </div>
            )}
            <Outcome task={task} />
          </div>
        )}
      </details>
    </li>
  );
}

function Payable({ link }: { link: string }) {
  return (
    <div class="stack long payable">
      <QrCode text={link} label="The invoice's link as a QR code" />
      <Copyable label="Invoice link" text={link} />
    </div>
  );
}
