// A wallet's invoices: making them, and paying a link once, on one ledger.
//
// Quay takes one payment of an invoice, but it can't see one on Keelchain, and Keelchain takes any
// number. So before it pays on either ledger, the wallet looks for its own payment on the other.

import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { keyOf } from "./accounts.ts";
import type { Addresses } from "./addresses.ts";
import { formatCoins } from "./amounts.ts";
import {
  ExpiredError,
  FerryError,
  KeelchainError,
  RefusedError,
  UnreachableError,
} from "./errors.ts";
import { type Invoice, invoiceOf } from "./invoice.ts";
import type { InvoiceState } from "./invoice-states.ts";
import { scriptHexOf } from "./keelchain/scripts.ts";
import type { ListedPayment } from "./keelchain/unburied.ts";
import type { KnownInvoice, KnownInvoices } from "./known-invoices.ts";
import { invoiceLinkedBy, isLinkText, linkIn, type PaymentLink, uriOf } from "./links.ts";
import { mapPaced } from "./pacing.ts";
import type { Confirmed } from "./quay/client.ts";
import { type Action, payeeOf, type SignedRequest, transferFee } from "./quay/requests.ts";
import { quayPayeeIn } from "./quay-payees.ts";
import type { Reader } from "./reader.ts";
import { inTurn } from "./turns.ts";
import type { Hex } from "./types.ts";

/** A day less than Quay allows, so that no difference of clocks makes an invoice unpayable. */
const LIFETIME_S_MAX = 364 * 86_400;
/** The least that nodes relay to a taproot address. */
const DUST_UNITS = 330;
/** A payment may be signed this long after its call began. */
const SIGNING_S_MAX = 60;

export type Ledger = "Quay" | "Keelchain";

export interface Asking {
  /** In units. */
  amount: number;
  /** For how long it can be paid. A day, unless given. */
  expiresInS?: number;
  /** Your name, and what it is for: up to 200 bytes each. Only the link has them. */
  label?: string;
  message?: string;
  /** Leaves out the Keelchain address, where nothing can stop a short, late or second payment. */
  quayOnly?: boolean;
}

export interface ListedInvoice extends PaymentLink {
  invoice: Invoice;
  /** The whole link. */
  link: string;
  /** Whether this wallet made it. Otherwise it has paid it. */
  isOwn: boolean;
  state: InvoiceState;
  /** The transaction by which this wallet has paid it on Keelchain. */
  txid?: Hex;
  /**
   * What this storage has seen paid to the Keelchain address of its own invoice, and how deep the newest
   * of that is. It is null if nothing was, and missing if Keelchain doesn't answer.
   */
  keelchain?: { amount: number; confirmations: number } | null;
}

export interface Routing {
  /** The ledger to use. Without one it is Quay, if the link allows that and the coins there are enough. */
  on?: Ledger;
  /** In units, for a link that names none. */
  amount?: number;
}

/** How a link would be paid now. */
export interface Route {
  ledger: Ledger;
  /** What `wallet.send` or `wallet.pay` would be given. */
  to: string;
  amount: number;
  /** The request by which this account has paid the invoice already. */
  paid?: Confirmed;
}

export type LinkPayment =
  | ({ ledger: "Quay"; /** Whether an earlier call had paid it. */ isRepeat: boolean } & Confirmed)
  | { ledger: "Keelchain"; outpoint: string };

/** Nothing was signed, because the invoice is not open, or this wallet has paid it on Keelchain. */
export class InvoiceError extends FerryError {
  override name = "InvoiceError";
}

/** What invoicing needs from its wallet. */
interface Owner {
  account: string;
  unanswered: SignedRequest[];
  keys: { address: string };
  addresses: Addresses;
  balance(): Promise<number>;
  send(to: string, amount: number, memo: string, keyed: { key?: string }): Promise<Confirmed>;
  pay(address: string, amount: number, paying: { feeMax?: number }): Promise<string>;
  sent(): Promise<ListedPayment[]>;
  sign(action: Action, nonce?: number, expiry_s?: number): SignedRequest;
}

const WHY_NOT: Record<Exclude<InvoiceState["is"], "open">, string> = {
  paid: "has been paid already",
  closed: "was closed by its payee",
  expired: "has expired",
  forgotten: "has expired",
};

export class Invoicing {
  readonly #known: KnownInvoices;

  constructor(
    private readonly bridge: Reader,
    private readonly owner: Owner,
    known: KnownInvoices,
  ) {
    this.#known = known;
  }

  /** Makes an invoice to this wallet, and returns it with its link. It makes no request to Quay. */
  async request(asking: Asking): Promise<{ link: string; invoice: Invoice; address?: string }> {
    const { amount, expiresInS = 86_400, quayOnly } = asking;
    if (!Number.isInteger(expiresInS) || expiresInS < 1 || expiresInS > LIFETIME_S_MAX)
      throw new FerryError("an invoice must last whole seconds, from one second to 364 days");
    const [label, message] = (["label", "message"] as const).map((field) => {
      if (isLinkText(asking[field] ?? "")) return asking[field] || undefined;
      throw new FerryError(
        `a link's ${field} may have at most 200 bytes, and no control characters`,
      );
    });
    const expiry_s = Math.ceil(Date.now() / 1000) + expiresInS;
    const reference = hex.encode(randomBytes(16));
    const invoice = invoiceOf({ payee: this.owner.account, amount, expiry_s, reference });
    const address = quayOnly || amount < DUST_UNITS ? undefined : await this.owner.addresses.next();
    const link = { address, amount, label, message, quay: invoice.code };
    const isFresh = address !== undefined && address !== this.owner.keys.address;
    const watched = isFresh ? { script: scriptHexOf(address), expiry_s } : undefined;
    this.#known.entry(invoice.code, link, { isOwn: true, watched });
    return { link: uriOf(link), invoice, address };
  }

  /** The newest invoices that this storage has made or paid, newest first. It keeps 1,000. */
  async list({ limit = 20, onlyOwn = false } = {}): Promise<ListedInvoice[]> {
    const known = this.#known.newestFirst.filter(({ isOwn }) => isOwn || !onlyOwn).slice(0, limit);
    if (known.length === 0) return [];
    const links = await mapPaced(known, ({ link }) => linkIn(link));
    const states = await this.bridge.invoices.states(links.map((link) => link.invoice!));
    const sent = known.every(({ isOwn }) => isOwn) ? [] : await this.owner.sent();
    const receipts = await this.#receiptsOf(known).catch((error) => {
      if (!(error instanceof KeelchainError)) throw error;
    });
    const listed = known.map((one, nth) => {
      const [{ link, isOwn }, read] = [one, links[nth]!];
      const txid = one.txid ?? (isOwn ? undefined : this.#madeAmong(sent, read, one)?.txid);
      return {
        ...read,
        invoice: read.invoice!,
        link,
        isOwn,
        state: states[nth]!,
        txid,
        keelchain: receipts?.[nth],
      };
    });
    return listed.filter(({ isOwn, txid, state }) => isOwn || txid || this.#ownPaymentIn(state));
  }

  /** Sees to it that one of this account's invoices is never paid on Quay, and returns its final state. */
  async close(text: string): Promise<InvoiceState> {
    const [{ invoices, quay }, { code, payee }] = [this.bridge, invoiceLinkedBy(text)];
    if (payee !== this.owner.account)
      throw new FerryError(`only its payee, ${payee}, can close that invoice`);
    const before = await invoices.state(code);
    if (before.is !== "open") return before;
    const expiry_s = await quay.boundedExpiry();
    try {
      await quay.submit(this.owner.sign({ close_invoice: { code } }, undefined, expiry_s));
      return { is: "closed" };
    } catch (error) {
      const state = await this.#latest(code);
      if (state.is === "open") throw error;
      return state;
    }
  }

  /**
   * Pays a link, or a bare invoice, account or address. If the link has an invoice, the same call can be
   * made again after any failure: Quay takes one payment, and this storage notices one on Keelchain.
   * `feeMax` is for Keelchain, and a `key` means Quay.
   */
  pay(text: string, paying: Routing & { feeMax?: number; key?: string } = {}) {
    const { feeMax, key } = paying;
    const pay = async (): Promise<LinkPayment> => {
      const route = await this.route(text, key === undefined ? paying : { ...paying, on: "Quay" });
      const { ledger, to, amount } = route;
      if (ledger === "Quay") return { ledger, ...(await this.#payOnQuay(route, key)) };
      return { ledger, outpoint: await this.owner.pay(to, amount, { feeMax }) };
    };
    return inTurn(`link ${this.owner.account} ${text}`, pay);
  }

  /** Where {@link pay} would pay. It throws where that would, and signs nothing. */
  async route(text: string, { on, amount: given }: Routing = {}): Promise<Route> {
    const link = linkIn(text);
    const [{ address, quay, invoice }, amount] = [link, amountFor(link, given)];
    if (![undefined, "Quay", "Keelchain"].includes(on))
      throw new FerryError('a ledger is "Quay" or "Keelchain"');
    if (on && !(on === "Quay" ? quay : address))
      throw new FerryError(`that can be paid only on ${quay ? "Quay" : "Keelchain"}`);
    const onKeelchain: Route = { ledger: "Keelchain", to: address!, amount };
    if (!quay) return onKeelchain;
    const { account, memo } = quayPayeeIn(quay);
    const payee = keyOf(account, this.bridge.network);
    const onQuay: Route = { ledger: "Quay", to: quay, amount };
    const state = invoice && (await this.#stateFor(invoice, on));
    const paid = state && this.#ownPaymentIn(state);
    if (paid) return { ...onQuay, paid };
    const known = invoice && this.#known.entry(invoice.code, link, { isOwn: false });
    const begun = await this.#begunOn({ ...link, amount }, payee, known, state);
    if (state && state.is !== "open")
      throw new InvoiceError(`that invoice ${WHY_NOT[state.is]}, so nothing was signed`);
    if (begun && on && on !== begun)
      throw new InvoiceError(`an earlier try on ${begun} could still land, so nothing was signed`);
    const needed = amount + transferFee(this.bridge.network.fee, memo);
    const isCovered = async () => !address || (await this.owner.balance()) >= needed;
    const ledger = begun ?? on ?? ((await isCovered()) ? "Quay" : "Keelchain");
    if (ledger === "Quay") return onQuay;
    // A Quay that has halted shows an invoice as open for good.
    if (invoice && Date.now() >= invoice.expiry_s * 1000)
      throw new InvoiceError(`that invoice ${WHY_NOT.expired}, so nothing was signed`);
    return onKeelchain;
  }

  /** What Keelchain still shows of the coins that were seen at these invoices' addresses. */
  async #receiptsOf(listed: KnownInvoice[]) {
    const [{ keelchain }, { addresses }] = [this.bridge, this.owner];
    const depths = new Map<Hex, number | null>();
    if (listed.some(({ watched }) => watched)) {
      for (const { txid } of await addresses.unconfirmed().catch(() => [])) depths.set(txid, 0);
      const { height: tip, unspents } = await addresses.scan();
      for (const { txid, height } of unspents) depths.set(txid, tip - height! + 1);
    }
    const received = new Map(this.#known.newestFirst.map((known) => [known.code, known.received]));
    const receipts = [];
    for (const { code } of listed) {
      let [amount, confirmations] = [0, Infinity];
      for (const { txid, value } of received.get(code) ?? []) {
        if (!depths.has(txid)) depths.set(txid, await keelchain.confirmations(txid));
        const depth = depths.get(txid)!;
        if (depth !== null)
          [amount, confirmations] = [amount + value, Math.min(confirmations, depth)];
      }
      receipts.push(amount > 0 ? { amount, confirmations } : null);
    }
    return receipts;
  }

  async #payOnQuay({ to, amount, paid }: Route, key?: string) {
    if (paid) return { ...paid, isRepeat: true };
    const { invoice } = quayPayeeIn(to);
    const mayLandUntil_s = this.bridge.quay.usualExpiry() + SIGNING_S_MAX;
    const earlier =
      invoice && this.#known.entry(invoice.code, linkIn(to), { isOwn: false }).mayLandUntil_s;
    if (invoice) this.#known.change(invoice.code, { mayLandUntil_s });
    try {
      return { ...(await this.owner.send(to, amount, "", { key })), isRepeat: false };
    } catch (error) {
      if (!invoice) throw error;
      if (error instanceof RefusedError || error instanceof ExpiredError)
        this.#known.change(invoice.code, { mayLandUntil_s: earlier });
      if (error instanceof UnreachableError) throw error;
      // What became of this one request says nothing of the invoice, which another may have paid.
      const made = this.#ownPaymentIn(await this.#latest(invoice.code));
      if (made) return { ...made, isRepeat: true };
      throw error;
    }
  }

  /** Keelchain can be paid while Quay is down, if the caller asks for it. */
  async #stateFor(invoice: Invoice, on?: Ledger): Promise<InvoiceState> {
    try {
      return await this.bridge.invoices.state(invoice.code);
    } catch (error) {
      if (on !== "Keelchain" || !(error instanceof UnreachableError)) throw error;
      // With no date from Quay, this machine's says whether an earlier request has expired.
      return { is: "open", time_ms: Date.now() };
    }
  }

  /** The ledger on which an earlier try could still land. It throws if one was made on Keelchain. */
  async #begunOn(link: PaymentLink, payee: Hex, known?: KnownInvoice, state?: InvoiceState) {
    const address = link.address ?? (known && linkIn(known.link).address);
    const sent = address ? await this.owner.sent() : [];
    const txid = known && (known.txid ?? this.#madeAmong(sent, { ...link, address }, known)?.txid);
    if (txid) throw new InvoiceError(`this wallet has paid that invoice on Keelchain, in ${txid}`);
    const isInDoubt = ({ state }: ListedPayment) => state === "giving_up" || state === "dropped";
    if (sent.some((payment) => payment.address === address && isInDoubt(payment))) {
      if (link.address) return "Keelchain";
      throw new InvoiceError("an earlier try on Keelchain could still land, so nothing was signed");
    }
    const mayLand = state?.is === "open" && state.time_ms < (known?.mayLandUntil_s ?? 0) * 1000;
    const isUnanswered = this.owner.unanswered.some(({ action }) => payeeOf(action) === payee);
    return mayLand || isUnanswered ? "Quay" : undefined;
  }

  /** This wallet's payment of an invoice on Keelchain. A buried one is noted, since `sent` forgets it. */
  #madeAmong(sent: ListedPayment[], link: PaymentLink, known: KnownInvoice) {
    const made = sent.find(
      ({ address, amount, state, signedMs = 0 }) =>
        address === link.address &&
        amount === link.amount &&
        signedMs >= known.seenMs &&
        ["waiting", "mined", "buried"].includes(state),
    );
    if (made?.state === "buried") this.#known.change(known.code, { txid: made.txid });
    return made;
  }

  #ownPaymentIn(state: InvoiceState): Confirmed | undefined {
    if (state.is !== "paid" || state.payer !== this.owner.account) return undefined;
    return { id: state.request, height: state.height, number: null };
  }

  async #latest(code: string): Promise<InvoiceState> {
    await this.bridge.quay.refresh();
    return this.bridge.invoices.state(code);
  }
}

function amountFor({ amount: asked }: PaymentLink, given?: number): number {
  if (asked !== undefined && given !== undefined && asked !== given)
    throw new FerryError(`that link asks for exactly ${formatCoins(asked)} coins`);
  const amount = asked ?? given;
  if (amount === undefined) throw new FerryError("that link has no amount, so give one");
  return amount;
}
