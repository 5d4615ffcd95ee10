import { accountOf, keyOf, payeeIn, transferFee } from "@ferrybridge/client";
import { toBeShown } from "../model/errors.ts";
import { coins, shorten, wait } from "../model/format.ts";
import { useSite } from "../site.ts";
import { Field, useInput } from "../ui/Form.tsx";
import { type Account, balanceOn, type Ledger } from "./account.ts";
import { AmountField } from "./Amounts.tsx";
import { checkAffordable, checkCanCross, checkQuayIsUp, takingUris, useAmount } from "./inputs.ts";
import { payOnKeelchain, type Proposal, Review } from "./Review.tsx";

const MEMO_BYTES_MAX = 256;

/** A payment that stays on one ledger. The payee says which. */
export function SendPanel({ account }: { account: Account }) {
  const { parameters, blockMs } = useSite();
  const [{ network }, { wallet }] = [parameters, account];
  const amount = useAmount(1);
  const recipient = useInput((text): { ledger: Ledger; to: string } =>
    /^(bcrt1|bc1|tb1|bitcoin:|[123mn]\w{25,34}$)/i.test(text)
      ? { ledger: "Keelchain", to: payeeIn(text).address }
      : { ledger: "Quay", to: accountOf(keyOf(text, network), network) },
  );
  const memo = useInput((text) => {
    if (new TextEncoder().encode(text).length <= MEMO_BYTES_MAX) return text;
    throw new Error(`a memo takes at most ${MEMO_BYTES_MAX} bytes`);
  });
  const isOnKeelchain = recipient.value?.ledger === "Keelchain";
  const quayFee = transferFee(network.fee, memo.value ?? "");
  const onQuay = (to: string, units: number, note: string): Proposal => {
    checkQuayIsUp(account);
    checkAffordable(units + quayFee, account);
    const carryOut = async () => {
      await wallet.send(to, units, note).catch(toBeShown);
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
  const onKeelchain = async (to: string, units: number): Promise<Proposal> => {
    checkCanCross(to, units, account, parameters.settings.deposit_min);
    const fee = await wallet.paymentFee(to, units);
    const carryOut = () =>
      payOnKeelchain(wallet, { to, units, feeMax: fee }, `Sent ${coins(units)} to ${shorten(to)}.`);
    return {
      rows: [
        ["Fee", `about ${coins(fee)}`],
        ["Wait", wait(1, blockMs)],
      ],
      carryOut,
    };
  };
  const propose = async (): Promise<Proposal | null> => {
    const payee = recipient.take();
    const units = payee && amount.take();
    const note = isOnKeelchain ? "" : memo.take();
    if (payee === null || units === null || note === null) return null;
    const { rows, carryOut } = isOnKeelchain
      ? await onKeelchain(payee.to, units)
      : onQuay(payee.to, units, note);
    if (note) rows.unshift(["Memo", note]);
    rows.unshift(
      ["From", `Your ${payee.ledger} balance`],
      ["To", <code>{payee.to}</code>],
      ["They get", coins(units)],
    );
    return { rows, carryOut };
  };
  const max = async () =>
    recipient.value?.ledger === "Keelchain"
      ? wallet.paymentMax(recipient.value.to).catch(toBeShown)
      : Math.max(0, (balanceOn(account, "Quay") ?? 0) - quayFee);
  const onDone = () => {
    [amount, recipient, memo].forEach((input) => input.setText(""));
    account.refresh();
  };
  return (
    <Review account={account} noun="payment" propose={propose} onDone={onDone}>
      <Field
        label="To"
        input={takingUris(recipient, amount)}
        placeholder="Account, address or bitcoin: link"
        hint="A Quay account is paid from your Quay balance, and a Keelchain address from your Keelchain balance."
      />
      <div class="side">
        <AmountField label="Amount to send" input={amount} max={max} />
      </div>
      {!isOnKeelchain && (
        <Field label="Memo" input={memo} placeholder="Optional" hint="Anyone can read it." />
      )}
    </Review>
  );
}
