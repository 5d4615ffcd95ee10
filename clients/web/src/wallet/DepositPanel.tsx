import { explain } from "../model/errors.ts";
import { coins, wait } from "../model/format.ts";
import { useSite } from "../site.ts";
import { Field } from "../ui/Form.tsx";
import { type Live, useLive, useTask } from "../ui/hooks.ts";
import { Copyable, Loading, Notice, Outcome } from "../ui/parts.tsx";
import { QrCode } from "../ui/QrCode.tsx";
import type { Account } from "./account.ts";
import { checkAffordable, useAmount } from "./inputs.ts";
import { type Proposal, QUAY_BEHIND, Review } from "./Review.tsx";

export function DepositPanel({ account }: { account: Account }) {
  const { bridge, parameters, pollMs, blockMs } = useSite();
  const { deposit_min, params } = parameters.settings;
  const amount = useAmount(deposit_min);
  const address = account.address.value;
  const isFast = useLive(() => account.wallet.isFast(), 4 * pollMs, [account.wallet, address]);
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
    if (quote) rows.push(["Sweep fee", `about ${coins(quote.fee)}`]);
    if (quote && (await account.wallet.isFast())) {
      rows.push(["Lender's fee", `at most ${coins(quote.advance_fee)}`]);
      rows.push(["You get on Quay", `about ${coins(quote.minted - quote.advance_fee)}`]);
      rows.push(["Advanced after", `${wait(1, blockMs)} at best`]);
      rows.push(["Else minted after", wait(quote.expected_blocks, blockMs)]);
    } else if (quote) {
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
      <Speed wallet={account.wallet} isFast={isFast} />
      <hr />
      <Review
        noun="deposit"
        holdsWhile={[account.isQuayDown, isFast.value].join()}
        propose={propose}
        onDone={onDone}
      >
        <Field label="Or deposit from this wallet" kind="coins" input={amount} />
      </Review>
    </div>
  );
}

/** Whether lenders may advance deposits to the address. Quay keeps the choice. */
function Speed({ wallet, isFast }: { wallet: Account["wallet"]; isFast: Live<boolean> }) {
  const { parameters, blockMs } = useSite();
  const { advance_millionths, params } = parameters.settings;
  const task = useTask();
  const change = (event: Event) => {
    event.preventDefault();
    task.run(async () => {
      await wallet.depositAddress({ fast: !isFast.value });
      isFast.refresh();
    });
  };
  return (
    <div>
      <label class="tick">
        <input type="checkbox" checked={isFast.value === true} onClick={change} />
        <span>
          Fast deposits
          <span class="hint">
            For at most {(advance_millionths * params.burial_blocks) / 10_000}%, a lender may pay
            you after {wait(1, blockMs)} instead of {params.burial_blocks + 1}. Large deposits take
            longer. If none does, it costs nothing more.
          </span>
        </span>
      </label>
      <Outcome task={task} />
    </div>
  );
}
