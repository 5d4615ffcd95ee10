// What Quay proves of an invoice, and proofs that a stranger can check. None of it needs a key.

import { accountBytes, accountOf } from "./accounts.ts";
import { demand, FerryError, ProofError } from "./errors.ts";
import { bytesOf, type Invoice, invoiceIn } from "./invoice.ts";
import { invoiceLinkedBy } from "./links.ts";
import { mapPaced } from "./pacing.ts";
import type { Quay, SavedRead } from "./quay/client.ts";
import { blob, digest } from "./quay/codec.ts";
import { row, type Row, type Rows } from "./quay/rows.ts";
import type { Hex, Network } from "./types.ts";

/**
 * It says nothing of payments on Keelchain.
 * - `open`: unpaid by the block dated `time_ms`. A later one could pay it.
 * - `paid`: in full and in time. This is final.
 * - `closed` by its payee, or `expired`: it was never paid, and never will be.
 * - `forgotten`: it expired over two years ago, so Quay may have deleted its row.
 */
export type InvoiceState =
  | { is: "open"; time_ms: number }
  | { is: "paid"; payer: string; request: Hex; height: number; time_ms: number }
  | { is: "closed" | "expired" | "forgotten" };

/** Plain JSON, as `ferry wallet invoice prove` writes it and `check` reads it. */
export interface InvoiceProof extends SavedRead {
  /** The invoice's code. */
  invoice: string;
  network: Hex;
}

export interface Checking {
  /** A link or a code. A proof about any other invoice is then refused. */
  invoice?: string;
  /** Doesn't ask Quay who its sequencers are. Keys that it has retired could then forge a proof. */
  offline?: boolean;
}

const INVOICES_TABLE = 206;
const RETENTION_S = 2 * 365 * 86_400;
/** The most keys that a node takes in one read. */
const ROWS_A_READ = 1_024;
/** Room for the handovers of thousands of replaced sequencers. */
const PROOF_CHARACTERS_MAX = 16 << 20;

export class InvoiceStates {
  constructor(
    private readonly quay: Quay,
    private readonly network: Network,
  ) {}

  /** The state of a link's or a code's invoice. */
  async state(text: string): Promise<InvoiceState> {
    return (await this.states([invoiceLinkedBy(text)]))[0]!;
  }

  /** The states of any number, in order. Only `open` can be out of date. */
  async states(invoices: Invoice[]): Promise<InvoiceState[]> {
    const rows = await mapPaced(invoices, (one) => this.#rowOf(one));
    const states: InvoiceState[] = [];
    await this.#leaveThePast();
    for (let first = 0; first < rows.length; first += ROWS_A_READ) {
      const part = rows.slice(first, first + ROWS_A_READ);
      const read = await this.quay.read(part);
      states.push(...part.map((row, nth) => stateIn(read, row, invoices[first + nth]!)));
    }
    return states;
  }

  /** A proof that the invoice was paid on Quay, or never will be. It throws if neither is so. */
  async prove(text: string): Promise<InvoiceProof> {
    const invoice = invoiceLinkedBy(text);
    const row = this.#rowOf(invoice);
    await this.#leaveThePast();
    const { rows, saved } = await this.quay.readToShow(row);
    finalOnly(stateIn(rows, row, invoice), "there is nothing to prove");
    return { invoice: invoice.code, network: this.network.id, ...saved };
  }

  /**
   * What a proof shows, given as an object or as its file's text. Anyone can make up an invoice, so
   * compare the result's with the payee's, or name that in `checking`.
   */
  async check(given: InvoiceProof | string, checking: Checking = {}) {
    const proof = proofIn(given);
    const invoice = invoiceIn(proof.invoice);
    demand(proof.network === this.network.id, "that proof is from another network");
    const expected = checking.invoice === undefined ? invoice : invoiceLinkedBy(checking.invoice);
    demand(expected.code === invoice.code, `that proof is about another invoice, ${invoice.code}`);
    const row = this.#rowOf(invoice);
    if (!checking.offline) await this.quay.refresh();
    const state = orFalse(() => stateIn(this.quay.checkSaved(proof, row), row, invoice));
    return { invoice, state: finalOnly(state, "that proof settles nothing") };
  }

  /** One node could show a client that has no floor yet an old block, where all is still open. */
  async #leaveThePast(): Promise<void> {
    if (this.quay.floor === 0) await this.quay.refresh();
  }

  #rowOf(invoice: Invoice): Row<InvoiceState> {
    accountBytes(invoice.payee, this.network);
    return invoiceRow(invoice, this.network);
  }
}

export function invoiceRow(invoice: Invoice, network: Pick<Network, "devnet">): Row<InvoiceState> {
  const place = digest("quay/invoice", blob(bytesOf(invoice)));
  return row(INVOICES_TABLE, [blob(place)], (from) => {
    from.number();
    const payment = from.option(() => ({
      payer: accountOf(from.id32(), network),
      request: from.id32(),
      height: from.number(),
      time_ms: from.number(),
    }));
    return payment ? { is: "paid", ...payment } : { is: "closed" };
  });
}

function stateIn(rows: Rows, row: Row<InvoiceState>, { expiry_s }: Invoice): InvoiceState {
  const [settled, { time_ms }] = [rows.get(row), rows.header];
  if (settled) return settled;
  if (time_ms >= (expiry_s + RETENTION_S) * 1000) return { is: "forgotten" };
  return time_ms >= expiry_s * 1000 ? { is: "expired" } : { is: "open", time_ms };
}

function finalOnly(state: InvoiceState, complaint: string): InvoiceState {
  if (state.is === "open") throw new FerryError(`${complaint}: the invoice could still be paid`);
  if (state.is === "forgotten")
    throw new FerryError(`${complaint}: the invoice expired too long ago for Quay to say`);
  return state;
}

function proofIn(given: InvoiceProof | string): InvoiceProof {
  try {
    const isText = typeof given === "string" && given.length <= PROOF_CHARACTERS_MAX;
    const proof = isText ? JSON.parse(given.replace(/^\uFEFF/, "")) : given;
    if (typeof proof.invoice === "string" && typeof proof.network === "string") return proof;
  } catch {
    // Refused below.
  }
  throw new ProofError("that is not an invoice's proof");
}

/** A field of the wrong type fails in whatever reads it. */
function orFalse<T>(check: () => T): T {
  try {
    return check();
  } catch (cause) {
    const why = cause instanceof ProofError ? cause.message : "it is malformed";
    throw new ProofError(`that proof shows nothing: ${why}`, { cause });
  }
}
