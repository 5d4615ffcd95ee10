// Checks that are made before anything is signed.

import { parseCoins } from "@ferrybridge/client";
import { coins } from "../model/format.ts";
import { type Input, useInput } from "../ui/Form.tsx";
import type { Account } from "./account.ts";

/** An amount of at least `least` units. */
export function useAmount(least: number): Input<number> {
  return useInput((text) => {
    if (!/^\d*\.?\d{1,8}$/.test(text)) {
      throw new Error("give a number of coins with at most 8 decimals, such as 0.25");
    }
    const units = parseCoins(text.replace(/^\./, "0."));
    if (units < least) throw new Error(`the least is ${coins(least)}`);
    return units;
  });
}

/** A request that was signed now would land whenever Quay came back, perhaps long after. */
export function checkQuayIsUp(account: Account): void {
  if (account.isQuayDown) throw new Error("Quay can't be used just now, so nothing was signed");
}

export function checkAffordable(total: number, balance: number | undefined, ledger: string): void {
  if (balance !== undefined && total > balance) {
    throw new Error(
      `that takes ${coins(total)} in all, and you have ${coins(balance)} on ${ledger}`,
    );
  }
}
