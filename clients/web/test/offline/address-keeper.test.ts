// The deposit address, when Quay stops just as the roster changes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Bridge, UnreachableError, type Wallet } from "@ferrybridge/client";
import { AddressKeeper } from "../../src/wallet/account.ts";

async function addressAfterAFailedOpening(canStandIn: boolean): Promise<string | undefined> {
  let roster = 1;
  const rosters = { toPay: async () => ({ roster }), canStandIn: () => canStandIn };
  const depositAddress = async () => {
    if (roster > 1) throw new UnreachableError("Quay is down");
    return "old";
  };
  const keeper = new AddressKeeper(
    { rosters } as unknown as Bridge,
    { depositAddress } as unknown as Wallet,
  );
  await keeper.renew();
  roster = 2;
  await assert.rejects(keeper.renew(), UnreachableError);
  return keeper.address;
}

test("the old address stays until the new one is open, unless it is no longer safe to pay", async () => {
  assert.equal(await addressAfterAFailedOpening(true), "old");
  assert.equal(await addressAfterAFailedOpening(false), undefined);
});
