import { accountOf, keyOf } from "@ferrybridge/client";
import { toBeShown } from "../model/errors.ts";
import { coins, shorten } from "../model/format.ts";
import { useSite } from "../site.ts";
import { Field, useInput } from "../ui/Form.tsx";
import type { Account } from "./account.ts";
import { checkAffordable, checkQuayIsUp, useAmount } from "./inputs.ts";
import { type Proposal, Review } from "./Review.tsx";

export function SendPanel({ account }: { account: Account }) {
  const { network } = useSite().parameters;
  const { fee } = network;
  const amount = useAmount(1);
  const recipient = useInput((text) => {
    if (/^bcrt1/i.test(text)) throw new Error("that is a Keelchain address. To pay it, withdraw");
    return accountOf(keyOf(text, network), network);
  });
  const propose = async (): Promise<Proposal | null> => {
    const to = recipient.take();
    const units = to === null ? null : amount.take();
    if (to === null || units === null) return null;
    checkQuayIsUp(account);
    checkAffordable(units + fee, account.quay.value?.balance, "Quay");
    const carryOut = async () => {
      await account.wallet.send(to, units).catch(toBeShown);
      return `Sent ${coins(units)} to ${shorten(to)}. The sequencers' certificate was checked.`;
    };
    const rows: Proposal["rows"] = [
      ["To", <code>{to}</code>],
      ["They get", coins(units)],
      ["Fee", coins(fee)],
      ["Wait", "about a second, and it can't be undone"],
    ];
    return { rows, carryOut };
  };
  const onDone = () => {
    [amount, recipient].forEach((input) => input.setText(""));
    account.refresh();
  };
  return (
    <Review noun="payment" propose={propose} onDone={onDone}>
      <Field
        label="To Quay account"
        input={recipient}
        hint="Its owner finds it under their Quay balance."
      />
      <Field label="Amount to send" kind="coins" input={amount} />
    </Review>
  );
}
