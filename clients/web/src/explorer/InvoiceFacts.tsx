import type { Invoice, InvoiceState } from "@ferrybridge/client";
import type { ComponentChildren } from "preact";
import type { Fact } from "../model/explorer.ts";
import { coins, date } from "../model/format.ts";
import { useSite } from "../site.ts";
import { useTask } from "../ui/hooks.ts";
import { Button, Facts, Outcome } from "../ui/parts.tsx";
import { download } from "../wallet/files.ts";
import { shown } from "./Entry.tsx";

/** An invoice's terms, and its payment if it has one. */
export function InvoiceFacts({ invoice, state }: { invoice: Invoice; state: InvoiceState }) {
  const facts: Fact[] = [
    ["Amount", coins(invoice.amount)],
    ["Payee", { type: "account", id: invoice.payee }],
    ["Expiry", date(invoice.expiry_s * 1000)],
  ];
  if (state.is === "paid") {
    facts.push(
      ["Paid by", { type: "account", id: state.payer }],
      ["Paid at", date(state.time_ms)],
      ["Request", { type: "request", id: state.request }],
    );
  }
  return (
    <Facts
      rows={facts.map(([label, value]): [string, ComponentChildren] => [label, shown(value!)])}
    />
  );
}

/** Nothing is offered while the invoice has no final state. */
export function SaveProof({ invoice, state }: { invoice: Invoice; state: InvoiceState }) {
  const [{ bridge }, task] = [useSite(), useTask()];
  if (state.is === "open" || state.is === "forgotten") return null;
  const save = async () => {
    const proof = JSON.stringify(await bridge.invoices.prove(invoice.code), null, 2);
    download(`invoice-${invoice.code.slice(-8)}.json`, proof);
  };
  return (
    <>
      <div class="row">
        <Button isBusy={task.isBusy} onClick={() => task.run(save)}>
          Save the proof
        </Button>
      </div>
      <Outcome task={task} />
    </>
  );
}
