// An invoice as Quay proves it, and checking a proof that someone has saved. Neither needs a wallet.

import { type Invoice, type InvoiceState, ProofError } from "@ferrybridge/client";
import { useState } from "preact/hooks";
import { explain } from "../model/errors.ts";
import { INVOICE_STANDINGS, invoiceInMemo } from "../model/invoice.ts";
import { useSite } from "../site.ts";
import { useLive, useTask } from "../ui/hooks.ts";
import { Badge, Card, Copyable, Loading, Notice, Outcome } from "../ui/parts.tsx";
import { InvoiceFacts, SaveProof } from "./InvoiceFacts.tsx";

const PROOF_BYTES_MAX = 16 << 20;

export function InvoicePage({ code }: { code: string }) {
  const { bridge, pollMs } = useSite();
  const invoice = invoiceInMemo(code);
  const { value: state, error } = useLive(() => bridge.invoices.state(code), 2 * pollMs);
  return (
    <>
      <div class="page-head">
        <h1>Invoice</h1>
        {invoice && <Copyable label="Its code" text={invoice.code} />}
      </div>
      {error !== undefined && <Notice tone="attention">{explain(error)}</Notice>}
      {error === undefined && !state && <Loading>Asking Quay…</Loading>}
      {invoice && state && (
        <Card title="On Quay" aside={<Standing state={state} />}>
          <div class="stack">
            <InvoiceFacts {...{ invoice, state }} />
            <SaveProof {...{ invoice, state }} />
            <p class="hint">
              This is checked against the sequencers' signatures. Quay can't see a payment that was
              made on Keelchain.
            </p>
          </div>
        </Card>
      )}
    </>
  );
}

export function ProofChecker() {
  const [{ bridge }, task] = [useSite(), useTask()];
  const [found, setFound] = useState<{ invoice: Invoice; state: InvoiceState } | null>(null);
  const check = (file?: File) => async () => {
    setFound(null);
    if (!file) return;
    if (file.size > PROOF_BYTES_MAX) throw new Error("that file is far longer than any proof");
    // The page's usual words for a false proof blame a node.
    const checked = await bridge.invoices.check(await file.text()).catch((error) => {
      throw error instanceof ProofError ? new Error(error.message) : error;
    });
    setFound(checked);
    return "Quay's sequencers certified this. Anyone can make up an invoice, so compare its code with the payee's.";
  };
  return (
    <Card title="Check an invoice's proof" aside={found && <Standing state={found.state} />}>
      <div class="stack">
        <input
          type="file"
          aria-label="A proof's file"
          onChange={(event) => task.run(check(event.currentTarget.files?.[0]))}
        />
        <Outcome task={task} />
        {found && (
          <>
            <Copyable label="The proof's invoice" text={found.invoice.code} />
            <InvoiceFacts {...found} />
          </>
        )}
      </div>
    </Card>
  );
}

function Standing({ state }: { state: InvoiceState }) {
  const [status, tone] = INVOICE_STANDINGS[state.is];
  return <Badge tone={tone}>{status}</Badge>;
}
