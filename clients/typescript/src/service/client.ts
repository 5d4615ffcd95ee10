// One method for each thing that the wallet service does.

import { sleep } from "../sleep.ts";
import type {
  Created,
  CustomerAddresses,
  Deposit,
  DepositRefund,
  DepositState,
  Entry,
  Invoice,
  InvoiceLink,
  InvoiceOrder,
  InvoiceState,
  Lock,
  Order,
  Payout,
  PayoutState,
  Quote,
  Statement,
  Status,
  Swap,
  SwapOrder,
} from "./models.ts";
import { type Query, ServiceError, Transport } from "./transport.ts";

const ITEMS_A_CALL = 1_000;
/** The service takes a body of 1 MiB. */
const BYTES_A_CALL = 1_000_000;
const WAIT_S = 30;
const POLL_MS = 500;

/**
 * A client of one `ferry wallet serve`, for a back end. Every call is safe to repeat, and is repeated
 * for `patienceMs` while the service is down. Amounts are whole units.
 */
export class WalletService {
  readonly #transport: Transport;

  constructor(url: string, token: string, { patienceMs = 60_000 } = {}) {
    this.#transport = new Transport(url, token, patienceMs);
  }

  /** The balance, the payouts under way, and anything that needs attention. */
  status(): Promise<Status> {
    return this.#transport.call("/v1/status");
  }

  /** A customer's addresses. Ask each time that you show them: they change with the operators. */
  async address(reference: string, options?: { fast?: boolean }): Promise<CustomerAddresses> {
    return (await this.addresses([reference], options)).get(reference)!;
  }

  /** The same for any number of customers. A lender may advance deposits to `fast` addresses. */
  async addresses(
    references: Iterable<string>,
    { fast = false } = {},
  ): Promise<Map<string, CustomerAddresses>> {
    type Answer = { addresses: string[]; quay_addresses: string[]; warnings: string[] };
    const found = new Map<string, CustomerAddresses>();
    for (const some of inCalls(references)) {
      const answer = await this.#transport.call<Answer>(
        "/v1/addresses",
        {},
        { references: some, fast },
      );
      const { addresses, quay_addresses, warnings } = answer;
      for (const [nth, reference] of some.entries()) {
        found.set(reference, { keelchain: addresses[nth]!, quay: quay_addresses[nth]!, warnings });
      }
    }
    return found;
  }

  /** The deposits that are under way or need a refund, and those that ended in the last day. */
  deposits(filter: { reference?: string; state?: DepositState } = {}): AsyncGenerator<Deposit> {
    return this.#list<Deposit>("deposits", filter, "id");
  }

  /** One of those, by its outpoint. */
  deposit(id: string): Promise<Deposit | undefined> {
    return this.#find(path("deposits", id));
  }

  /** Refunds a deposit that won't be minted, as soon as it has timed out. */
  refundDeposit(id: string, order: { to: string; fee_rate?: number }): Promise<DepositRefund> {
    return this.#transport.call(path("deposits", id, "refund"), {}, order);
  }

  /** Hands in the signed PSBT of `refundDeposit`. */
  async sendRefund(id: string, psbt: string): Promise<Deposit> {
    return (await this.#transport.call<DepositRefund>(path("deposits", id, "refund"), {}, { psbt }))
      .deposit;
  }

  /** The same order gives the same invoice, from any copy of the service. */
  createInvoice(order: InvoiceOrder): Promise<Created> {
    return this.#transport.call("/v1/invoices", {}, order);
  }

  /** An invoice as it stands. */
  invoice(id: string): Promise<Invoice> {
    return this.#transport.call(path("invoices", id));
  }

  /** The invoice, once it is neither `new` nor `seen`, or as it stands after `timeoutMs`. */
  async waitForInvoice(id: string, { timeoutMs = Infinity } = {}): Promise<Invoice> {
    const deadline = Date.now() + timeoutMs;
    let invoice = await this.invoice(id);
    while (["new", "seen"].includes(invoice.state) && Date.now() < deadline) {
      const wait_s = Math.min(Math.ceil(Math.max(deadline - Date.now(), 0) / 1_000), WAIT_S);
      invoice = await this.#transport.call(path("invoices", id), { while: invoice.state, wait_s });
    }
    return invoice;
  }

  /** Every invoice that has had a payment, and the others that this copy has met. */
  invoices(
    filter: { state?: InvoiceState; key?: string; reference?: string } = {},
  ): AsyncGenerator<Invoice> {
    return this.#list<Invoice>("invoices", filter, "id");
  }

  /** One link for both ledgers. Ask each time that you show it. */
  invoiceLink(id: string): Promise<InvoiceLink> {
    return this.#transport.call(path("invoices", id, "link"), {}, {});
  }

  /** Pays an invoice back, once. By default all of it goes to the account that paid on Quay. */
  refundInvoice(
    id: string,
    order: { to?: string; amount?: number } = {},
    { waitS = WAIT_S } = {},
  ): Promise<Payout> {
    return this.#transport.call(path("invoices", id, "refund"), { wait_s: waitS }, order);
  }

  /** What paying `order` would cost now, and how long it would take. */
  quote(order: Order): Promise<Quote> {
    return this.#transport.call("/v1/quotes", {}, order);
  }

  /** Pays once for each `key`. It waits up to `waitS` for Quay, and may return one that is pending. */
  async pay(key: string, order: Order, options?: { waitS?: number }): Promise<Payout> {
    return (await this.payAll([[key, order]], options))[0]!;
  }

  /** As `pay`, for any number of orders. Each 1,000 are one call, so those before a refused one stand. */
  async payAll(
    orders: Iterable<[key: string, order: Order]>,
    { waitS = WAIT_S } = {},
  ): Promise<Payout[]> {
    const payouts: Payout[] = [];
    for (const some of inCalls(Array.from(orders, ([key, order]) => ({ key, order })))) {
      const answer = this.#transport.call<{ payouts: Payout[] }>(
        "/v1/payout-batches",
        { wait_s: waitS },
        { payouts: some },
      );
      payouts.push(...(await answer).payouts);
    }
    return payouts;
  }

  /** The payout with this key as it stands, if there is one. */
  payout(key: string): Promise<Payout | undefined> {
    return this.#find(path("payouts", key));
  }

  /** The payout, once it is neither pending, held nor accepted, or as it stands after `timeoutMs`. */
  async waitForPayout(key: string, { timeoutMs = Infinity } = {}): Promise<Payout> {
    for (const deadline = Date.now() + timeoutMs; ; await sleep(POLL_MS)) {
      const payout = await this.#transport.call<Payout>(path("payouts", key));
      if (!["pending", "held", "accepted"].includes(payout.state) || Date.now() >= deadline)
        return payout;
    }
  }

  /** Every payout in one state, oldest first, or only those that are `overdue`. */
  payouts(state: PayoutState, { overdue = false } = {}): AsyncGenerator<Payout> {
    return this.#list<Payout>("payouts", { state, overdue }, "key");
  }

  /** Stops sending a pending or held payout. It may still be paid, so wait for its end. */
  cancel(key: string): Promise<Payout> {
    return this.#transport.call(path("payouts", key, "cancel"), {}, {});
  }

  /** Takes an accepted payout back once it has timed out. It may still be paid, so wait for its end. */
  reclaim(key: string): Promise<Payout> {
    return this.#transport.call(path("payouts", key, "reclaim"), {}, {});
  }

  /** The text of a file with which the owners can pay a held payout, by `ferry wallet sign` and `submit`. */
  unsigned(key: string): Promise<string> {
    return this.#transport.text(path("payouts", key, "unsigned"));
  }

  /** The newest 1,000 locks from and to the account. To make one, `pay` an order with a `lock`. */
  async locks(): Promise<Lock[]> {
    return (await this.#transport.call<{ locks: Lock[] }>("/v1/locks")).locks;
  }

  /** One lock from or to the account, until 30 days after it has ended. */
  lock(id: string): Promise<Lock | undefined> {
    return this.#find(path("locks", id));
  }

  /** Pays a lock to its payee by showing everyone its secret, which is in hex. */
  unlock(id: string, secret: string): Promise<Lock> {
    return this.#transport.call(path("locks", id, "unlock"), {}, { secret });
  }

  /** Swaps with the service's `--maker`, once for each `key`. */
  beginSwap(key: string, order: SwapOrder): Promise<Swap> {
    return this.#transport.call(path("swaps", key), {}, order);
  }

  /** The swap with this key as it stands, if there is one. */
  swap(key: string): Promise<Swap | undefined> {
    return this.#find(path("swaps", key));
  }

  /** The feed after the entry numbered `after`. It waits up to `waitS` for the first. */
  async *entries(
    after = 0,
    { reference, waitS = 0 }: { reference?: string; waitS?: number } = {},
  ): AsyncGenerator<Entry> {
    for (let wait_s = waitS; ; wait_s = 0) {
      const { entries } = await this.#transport.call<{ entries: Entry[] }>("/v1/feed", {
        after,
        reference,
        wait_s,
      });
      if (entries.length === 0) return;
      yield* entries;
      after = entries.at(-1)!.number;
    }
  }

  /** As `entries`, but it never ends. */
  async *follow(after = 0, { reference }: { reference?: string } = {}): AsyncGenerator<Entry> {
    for (;;) {
      for await (const entry of this.entries(after, { reference, waitS: WAIT_S })) {
        yield entry;
        after = entry.number;
      }
    }
  }

  /** From one day in UTC, such as "2027-01-01", to the end of another, or between two RFC 3339 times. */
  statement(period: { from?: string; to?: string } = {}): Promise<Statement> {
    return this.#transport.call("/v1/statement", period);
  }

  async #find<T>(path: string): Promise<T | undefined> {
    try {
      return await this.#transport.call<T>(path);
    } catch (error) {
      if (error instanceof ServiceError && error.code === "not_found") return undefined;
      throw error;
    }
  }

  async *#list<T>(kind: string, query: Query, cursor: keyof T): AsyncGenerator<T> {
    for (let after: string | undefined; ;) {
      const page = (
        await this.#transport.call<Record<string, T[]>>(`/v1/${kind}`, { ...query, after })
      )[kind]!;
      if (page.length === 0) return;
      yield* page;
      after = String(page.at(-1)![cursor]);
    }
  }
}

function path(kind: string, name: string, ...rest: string[]): string {
  // `fetch` would resolve these, however they were escaped, and ask for another path.
  if (name === "." || name === "..") throw new RangeError(`"${name}" can't be looked up in a URL`);
  return ["/v1", kind, encodeURIComponent(name), ...rest].join("/");
}

function* inCalls<T>(items: Iterable<T>): Generator<T[]> {
  const encoder = new TextEncoder();
  let [some, totalBytes]: [T[], number] = [[], 0];
  for (const item of items) {
    const sizeBytes = encoder.encode(JSON.stringify(item)).length;
    if (
      some.length === ITEMS_A_CALL ||
      (some.length > 0 && totalBytes + sizeBytes > BYTES_A_CALL)
    ) {
      yield some;
      [some, totalBytes] = [[], 0];
    }
    some.push(item);
    totalBytes += sizeBytes;
  }
  if (some.length > 0) yield some;
}
