import { explain } from "../model/errors.ts";
import { coins, wait } from "../model/format.ts";
import { useSite } from "../site.ts";
import { Field } from "../ui/Form.tsx";
import { Copyable, Loading, Notice } from "../ui/parts.tsx";
import { QrCode } from "../ui/QrCode.tsx";
import type { Account } from "./account.ts";
import { checkAffordable, useAmount } from "./inputs.ts";
import { type Proposal, QUAY_BEHIND, Review } from "./Review.tsx";

export function DepositPanel({ account }: { account: Account }) {
  const { bridge, parameters, blockMs } = useSite();
  const { deposit_min, params } = parameters.settings;
  const amount = useAmount(deposit_min);
  const address = account.address.value;
  if (address === undefined) {
    return account.address.error ? (
      <Notice tone="attention" title="No deposit address yet.">
        {explain(account.address.error)} This page keeps trying.
      </Notice>
    ) : (
      <Loading>Working out your deposit address…</Loading>
    );
  }

  const propose = async (): Promise<Proposal | null> => {
    const units = amount.take();
    if (units === null) return null;
    checkAffordable(units, account.keelchain.value?.balance, "Keelchain");
    const quote = account.isQuayDown ? null : await bridge.quoteDeposit(units);
    const fee = await account.wallet.paymentFee(address, units);
    const rows: Proposal["rows"] = [
      ["You pay", coins(units)],
      ["Keelchain's fee", `about ${coins(fee)} more`],
    ];
    if (quote) {
      rows.push(["Sweep fee", `about ${coins(quote.fee)}`]);
      rows.push(["You get on Quay", `about ${coins(quote.minted)}`]);
      rows.push(["Minted after", wait(quote.expected_blocks, blockMs)]);
    } else {
      rows.push(["Minted", "only if Quay comes back in time"]);
    }
    rows.push(["Else refundable after", wait(params.refund_blocks, blockMs)]);
    if (quote?.following_keelchain === false) rows.push(QUAY_BEHIND);
    else if (quote?.operators_signing === false) {
      rows.push(["Warning", "No deposit is being swept. You will probably have to refund this."]);
    }
    const carryOut = async () => {
      await account.wallet.pay(address, units);
      return `Paid ${coins(units)} to your deposit address.`;
    };
    return { rows, carryOut };
  };
  const onDone = () => {
    amount.setText("");
    account.refresh();
  };
  return (
    <div class="stack">
      <div class="deposit-address">
        <QrCode text={address} label="The deposit address as a QR code" />
        <div class="stack">
          <Copyable label="Deposit address" text={address} />
          <p class="hint">
            Pay it {coins(deposit_min)} or more from any Keelchain wallet, as often as you like.
            This browser worked it out from your keys and the operators'.
          </p>
        </div>
      </div>
      <hr />
      <Review noun="deposit" holdsWhile={account.isQuayDown} propose={propose} onDone={onDone}>
        <Field label="Or deposit from this wallet" kind="coins" input={amount} />
      </Review>
    </div>
  );
}
