import {
  formatCoins,
  keyOf,
  linkIn,
  type PaymentLink,
  quayPayeeIn,
  transferFee,
  uriOf,
} from "@ferrybridge/client";
import { useEffect, useState } from "preact/hooks";
import { toBeShown } from "../model/errors.ts";
import { coins, date, shorten, wait } from "../model/format.ts";
import { useSite } from "../site.ts";
import { Choice, Field, useInput } from "../ui/Form.tsx";
import { type Account, balanceOn } from "./account.ts";
import { AmountField } from "./Amounts.tsx";
import { checkAffordable, checkCanCross, checkQuayIsUp, takingUris, useAmount } from "./inputs.ts";
import { payOnKeelchain, type Proposal, Review } from "./Review.tsx";

const MEMO_BYTES_MAX = 256;
const SOURCES = ["Quay, if it has enough", "Quay", "Keelchain"] as const;
const KEELCHAIN_START = /^(bcrt1|bc1|tb1|bitcoin:|[123mn]\w{25,34}$)/i;

/** A payment that stays on one ledger. The payee says which, or offers both. `link` fills the form in. */
export function SendPanel({ account, link: given }: { account: Account; link?: string }) {
  const { parameters, blockMs } = useSite();
  const [{ network }, { wallet }] = [parameters, account];
  const amount = useAmount(1);
  const recipient = useInput((text) => {
    if (!KEELCHAIN_START.test(text) && !/^t?quay(inv)?1/i.test(text)) keyOf(text, network);
    const link = linkIn(text);
    if (link.quay) keyOf(quayPayeeIn(link.quay).account, network);
    return link;
  });
  const pasting = takingUris(recipient, amount);
  useEffect(() => void (given && pasting.setText(given)), [given]);
  const memo = useInput((text) => {
    if (new TextEncoder().encode(text).length <= MEMO_BYTES_MAX) return text;
    throw new Error(`a memo takes at most ${MEMO_BYTES_MAX} bytes`);
  });
  const [source, setSource] = useState<(typeof SOURCES)[number]>(SOURCES[0]);
  const { address, quay } = recipient.value ?? {};
  const fixedMemo = quay && quayPayeeIn(quay).memo;
  const takesMemo = !address && !fixedMemo;
  const quayFee = transferFee(network.fee, fixedMemo || (takesMemo && memo.value) || "");
  const on = address && quay && source !== SOURCES[0] ? source : undefined;

  const onQuay = (link: PaymentLink, units: number, note: string): Proposal => {
    checkQuayIsUp(account);
    checkAffordable(units + quayFee, account);
    const to = quayPayeeIn(link.quay!).account;
    const carryOut = async () => {
      const sent = link.invoice
        ? await wallet.invoices.pay(uriOf(link), { on: "Quay" }).catch(toBeShown)
        : await wallet.send(link.quay!, units, note).catch(toBeShown);
      if ("isRepeat" in sent && sent.isRepeat)
        return "You had paid this invoice, so it is paid once.";
      return `Sent ${coins(units)} to ${shorten(to)}. The sequencers' certificate was checked.`;
    };
    return {
      rows: [
        ["Fee", coins(quayFee)],
        ["Wait", "about a second, and it can't be undone"],
      ],
      carryOut,
    };
  };
  const onKeelchain = async (link: PaymentLink, units: number): Promise<Proposal> => {
    const to = link.address!;
    checkCanCross(to, units, account, parameters.settings.deposit_min);
    const fee = await wallet.paymentFee(to, units);
    const carryOut = async () => {
      // The review may have stood open while the invoice expired, or was paid.
      const now = link.invoice && (await wallet.invoices.route(uriOf(link), { on: "Keelchain" }));
      if (now?.paid) throw new Error(IS_PAID);
      const outcome = `Sent ${coins(units)} to ${shorten(to)}.`;
      return payOnKeelchain(wallet, { to, units, feeMax: fee }, outcome);
    };
    return {
      rows: [
        ["Fee", `about ${coins(fee)}`],
        ["Wait", wait(1, blockMs)],
      ],
      carryOut,
    };
  };
  const propose = async (): Promise<Proposal | null> => {
    const link = recipient.take();
    const units = link && amount.take();
    const note = takesMemo ? memo.take() : "";
    if (link === null || units === null || note === null) return null;
    if (link.invoice && units !== link.invoice.amount) {
      amount.complain(new Error(`that invoice is for exactly ${formatCoins(link.invoice.amount)}`));
      return null;
    }
    if (link.quay && on !== "Keelchain") checkQuayIsUp(account);
    const route = await wallet.invoices.route(uriOf({ ...link, amount: units }), { on });
    if (route.paid) throw new Error(IS_PAID);
    const isOnQuay = route.ledger === "Quay";
    const { rows, carryOut } = isOnQuay
      ? onQuay(link, units, note)
      : await onKeelchain(link, units);
    rows.unshift(
      ["From", `Your ${route.ledger} balance`],
      ["To", <code>{isOnQuay && link.invoice ? link.invoice.payee : route.to}</code>],
      ["They get", coins(units)],
      ...wordsOf(link, note),
    );
    return { rows, carryOut };
  };
  const max = async () =>
    address && (!quay || on === "Keelchain")
      ? wallet.paymentMax(address).catch(toBeShown)
      : Math.max(0, (balanceOn(account, "Quay") ?? 0) - quayFee);
  const onDone = () => {
    [amount, recipient, memo].forEach((input) => input.setText(""));
    setSource(SOURCES[0]);
    if (given) history.replaceState(null, "", "#wallet");
    account.refresh();
  };
  return (
    <Review account={account} noun="payment" propose={propose} onDone={onDone}>
      <Field
        label="To"
        input={pasting}
        placeholder="Account, address, invoice or link"
        hint="A Quay account is paid from your Quay balance, and a Keelchain address from your Keelchain balance."
      />
      <div class="side">
        <AmountField label="Amount to send" input={amount} max={max} />
      </div>
      {address && quay && (
        <Choice label="Pay from" options={SOURCES} value={source} onChange={setSource} />
      )}
      {takesMemo && (
        <Field label="Memo" input={memo} placeholder="Optional" hint="Anyone can read it." />
      )}
    </Review>
  );
}

const IS_PAID = "you have paid that invoice already, so nothing was signed";
/** A stranger's words must not push the amount and the payee out of sight. */
const WORDS_SHOWN_MAX = 200;

/** The rows that a link's words and expiry, and the payer's memo, add to a review. */
function wordsOf({ label, message, invoice }: PaymentLink, memo: string): Proposal["rows"] {
  const quoted = (text: string) => <q dir="auto">{text.slice(0, WORDS_SHOWN_MAX)}</q>;
  const rows: Proposal["rows"] = [];
  if (label) rows.push(["The link names", quoted(label)]);
  if (message) rows.push(["The link says", quoted(message)]);
  if (invoice) rows.push(["Invoice expires", date(invoice.expiry_s * 1000)]);
  if (memo) rows.push(["Memo", memo]);
  return rows;
}
