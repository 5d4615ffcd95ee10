import { payeeIn, RejectedError, type WithdrawalQuote } from "@ferrybridge/client";
import { useState } from "preact/hooks";
import { toBeShown } from "../model/errors.ts";
import { about, coins, wait } from "../model/format.ts";
import { useSite } from "../site.ts";
import { Field, type Input, useInput } from "../ui/Form.tsx";
import { type Account, balanceOn } from "./account.ts";
import { type Direction, QUAY_BEHIND } from "./direction.ts";
import { checkAffordable, checkCanCross, checkQuayIsUp, takingUris } from "./inputs.ts";
import type { Proposal } from "./Review.tsx";

/** A quote gives this for any wait that is longer. */
const FORECAST_BLOCKS_MAX = 2_016;
const NO_DEADLINE =
  "This is outside the promise of a payout within 2 hours. It waits behind all others, and you can reclaim it if nobody pays.";
const TOO_FEW_COINS =
  "Operators have too few coins to promise the 2 hours, so this has no deadline. You can wait for them to be repaid, or reclaim what is left unpaid.";

function addressIn(text: string): string {
  const { address, quay } = payeeIn(text);
  if (quay) throw new Error("that can be paid on Quay itself, at once and for less: use Send");
  return address;
}

export function useWithdrawing(account: Account, amount: Input<number>): Direction {
  const { bridge, parameters, blockMs } = useSite();
  // A quote is a node's word, so the cost that is shown comes from what will be signed.
  const requestFee = parameters.network.fee;
  const recipient = useInput((text) => (text ? addressIn(text) : account.keys.address));
  const likelyAddress = recipient.value ?? account.keys.address;
  // The choice is offered only once Quay has had no room, and lasts for one withdrawal.
  const [choice, setChoice] = useState<"hidden" | "offered" | "made">("hidden");
  const quoteFor = async (units: number, address: string) => {
    try {
      return { ...(await bridge.quoteWithdrawal(units, address)), noDeadline: false };
    } catch (refusal) {
      if (!(refusal instanceof RejectedError)) throw refusal;
      const quote = await bridge.quoteWithdrawal(units, address, { noDeadline: true });
      if (choice === "made") return { ...quote, noDeadline: true };
      setChoice((now) => (now === "hidden" ? "offered" : now));
      throw refusal;
    }
  };

  const preview: Direction["preview"] = async (units) => {
    const quote = await quoteFor(units, likelyAddress);
    const fees = `${coins(quote.fee + requestFee)} in fees come on top.`;
    return {
      gets: units,
      wait: about(quote.expected_blocks, blockMs),
      fees,
      warning: warningIn(quote),
    };
  };
  const propose = async (units: number): Promise<Proposal | null> => {
    const address = recipient.take();
    if (address === null) return null;
    checkQuayIsUp(account);
    checkCanCross(address, units, account, parameters.settings.deposit_min);
    const quote = await quoteFor(units, address);
    checkAffordable(units + quote.fee + requestFee, account);
    // The same room for a rise in fees as the command line leaves, if the balance has it.
    const spare = (balanceOn(account, "Quay") ?? Infinity) - units - requestFee;
    const feeMax = Math.min(quote.fee + Math.floor(quote.fee / 4), spare);
    const carryOut = async () => {
      await account.wallet
        .withdraw({ address, amount: units, feeMax, noDeadline: quote.promised_blocks === null })
        .catch(toBeShown);
      setChoice("hidden");
      recipient.setText("");
      return `Your withdrawal of ${coins(units)} was accepted.`;
    };
    const warning = warningIn(quote);
    const rows: Proposal["rows"] = [
      ["To", <code>{address}</code>],
      ["It gets", coins(units) + (quote.parts > 1 ? `, in ${quote.parts} parts` : "")],
      ["Fee", coins(quote.fee + requestFee)],
      ["Fee at most, if rates rise", coins(feeMax + requestFee)],
      ["Expected wait", warning && warning !== TOO_FEW_COINS ? "unknown" : waitIn(quote, blockMs)],
      [
        "Promised within",
        quote.promised_blocks === null ? "no deadline" : wait(quote.promised_blocks, blockMs),
      ],
      ["Else reclaimable after", wait(quote.reclaim_blocks, blockMs)],
    ];
    if (address === account.address.value) {
      rows.push(["Note", "This is your own deposit address, so the coins will come back to Quay."]);
    }
    if (warning) rows.push(["Warning", warning]);
    return { rows, carryOut };
  };
  return {
    noun: "withdrawal",
    from: "Quay",
    to: "Keelchain",
    usualWait: about(1, blockMs),
    terms: [likelyAddress, choice === "made"].join(),
    max: () => account.wallet.withdrawalMax(likelyAddress),
    preview,
    propose,
    options: (
      <>
        <Field
          label="To Keelchain address"
          input={takingUris(recipient, amount)}
          placeholder="This wallet's own"
          hint="Or paste another address, or a bitcoin: link."
        />
        {choice !== "hidden" && (
          <label class="tick">
            <input
              type="checkbox"
              checked={choice === "made"}
              onChange={() => setChoice(choice === "made" ? "offered" : "made")}
            />
            <span>
              If there is no room, withdraw with no deadline
              <span class="hint">{NO_DEADLINE}</span>
            </span>
          </label>
        )}
      </>
    ),
  };
}

function warningIn(quote: WithdrawalQuote & { noDeadline: boolean }): string | null {
  if (quote.noDeadline) return NO_DEADLINE;
  if (!quote.following_keelchain) return QUAY_BEHIND;
  if (quote.operators_paying === false)
    return "No operator is paying. You will probably have to reclaim this.";
  return quote.promised_blocks === null ? TOO_FEW_COINS : null;
}

/** Such as "3,000 coins in 1 block, and the rest in 15 blocks". */
function waitIn(quote: WithdrawalQuote, blockMs: number | null): string {
  const last =
    quote.expected_blocks >= FORECAST_BLOCKS_MAX
      ? "no foreseeable time"
      : wait(quote.expected_blocks, blockMs);
  if (quote.first_amount === quote.amount) return last;
  return `${coins(quote.first_amount)} in ${wait(quote.first_blocks, blockMs)}, and the rest in ${last}`;
}
