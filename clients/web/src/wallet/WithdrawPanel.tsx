import { scriptOf } from "@ferrybridge/client";
import { toBeShown } from "../model/errors.ts";
import { coins, wait } from "../model/format.ts";
import { useSite } from "../site.ts";
import { Field, useInput } from "../ui/Form.tsx";
import type { Account } from "./account.ts";
import { checkAffordable, checkQuayIsUp, useAmount } from "./inputs.ts";
import { type Proposal, QUAY_BEHIND, Review } from "./Review.tsx";

export function WithdrawPanel({ account }: { account: Account }) {
  const { bridge, parameters, blockMs } = useSite();
  const amount = useAmount(parameters.settings.withdrawal_min);
  const recipient = useInput((text) => {
    if (text) scriptOf(text);
    return text || account.keys.address;
  });
  const propose = async (): Promise<Proposal | null> => {
    const units = amount.take();
    const address = units === null ? null : recipient.take();
    if (units === null || address === null) return null;
    checkQuayIsUp(account);
    const quote = await bridge.quoteWithdrawal(units, address);
    // The quote is a node's word, so the cost that is shown comes from what will be signed.
    const requestFee = parameters.network.fee;
    checkAffordable(units + quote.fee + requestFee, account.quay.value?.balance, "Quay");
    // The same room for a rise in fees as the command line leaves.
    const feeMax = quote.fee + Math.floor(quote.fee / 4);
    const carryOut = async () => {
      await account.wallet.withdraw({ address, amount: units, feeMax }).catch(toBeShown);
      return `Quay has confirmed your withdrawal of ${coins(units)}.`;
    };
    const rows: Proposal["rows"] = [
      ["To", <code>{address}</code>],
      ["It gets", coins(units) + (quote.parts > 1 ? `, in ${quote.parts} parts` : "")],
      ["Fee", coins(quote.fee + requestFee)],
      ["Fee at most, if rates rise", coins(feeMax + requestFee)],
      ["Expected wait", wait(quote.expected_blocks, blockMs)],
      ["Promised within", wait(quote.promised_blocks, blockMs)],
      ["Else reclaimable after", wait(quote.reclaim_blocks, blockMs)],
    ];
    if (address === account.address.value) {
      rows.push(["Note", "This is your own deposit address, so the coins will come back to Quay."]);
    }
    if (!quote.following_keelchain) rows.push(QUAY_BEHIND);
    else if (!quote.operators_paying) {
      rows.push(["Warning", "No operator is paying. You will probably have to reclaim this."]);
    }
    return { rows, carryOut };
  };
  const onDone = () => {
    amount.setText("");
    account.refresh();
  };
  return (
    <Review noun="withdrawal" propose={propose} onDone={onDone}>
      <Field
        label="Amount to withdraw"
        kind="coins"
        input={amount}
        hint="The fee comes on top. You see it next."
      />
      <Field
        label="To Keelchain address"
        input={recipient}
        hint="Leave it empty for this wallet's own."
      />
    </Review>
  );
}
