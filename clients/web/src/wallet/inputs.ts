// Checks that are made before anything is signed.

import { formatCoins, linkIn, parseCoins } from "@ferrybridge/client";
import { coins } from "../model/format.ts";
import { type Input, useInput } from "../ui/Form.tsx";
import { type Account, balanceOn } from "./account.ts";

/** A number of coins as people type one: 0.5, .5, 0,5, or 1,234.5 as this page writes it. */
export function unitsIn(text: string): number {
  if (/^[1-9]\d{0,2},\d{3}$/.test(text)) {
    throw new Error(
      `${text} could be ${text.replace(",", "")} or ${text.replace(",", ".")}, so write one of those`,
    );
  }
  const isGrouped = /^[1-9]\d{0,2}(,\d{3})+(\.\d+)?$/.test(text);
  const plain = isGrouped ? text.replaceAll(",", "") : text.replace(",", ".");
  if (!/^\d*\.?\d{1,8}$/.test(plain)) {
    throw new Error("give a number of coins with at most 8 decimals, such as 0.25");
  }
  return parseCoins(plain.replace(/^\./, "0."));
}

/** An amount of at least `least` units. */
export function useAmount(least: number): Input<number> {
  return useInput((text) => {
    const units = unitsIn(text);
    if (units < least) throw new Error(`the least is ${coins(least)}`);
    return units;
  });
}

/** A link or an invoice that is pasted into `payee` puts its amount in `amount`. */
export function takingUris<T>(payee: Input<T>, amount: Input<number>): Input<T> {
  const setText = (text: string) => {
    payee.setText(text);
    try {
      const asked = linkIn(text).amount;
      if (asked !== undefined) amount.setText(formatCoins(asked));
    } catch {
      // The field says what is wrong when it is submitted.
    }
  };
  return { ...payee, setText };
}

/** A request that was signed now would land whenever Quay came back, perhaps long after. */
export function checkQuayIsUp(account: Account): void {
  if (account.isQuayDown) throw new Error("Quay can't be used just now, so nothing was signed");
}

/** Less than `depositMin` at one's own deposit address can only be refunded. */
export function checkCanCross(
  to: string,
  units: number,
  account: Account,
  depositMin: number,
): void {
  if (to !== account.address.value || units >= depositMin) return;
  throw new Error(
    `that is your own deposit address, and less than ${coins(depositMin)} is too small to cross`,
  );
}

/** On Keelchain the wallet itself says what is lacking, since it knows which coins it can spend. */
export function checkAffordable(total: number, account: Account): void {
  const balance = balanceOn(account, "Quay");
  if (balance !== undefined && total > balance) {
    throw new Error(`that takes ${coins(total)} in all, and you have ${coins(balance)} on Quay`);
  }
}
