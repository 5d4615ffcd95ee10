// What the wallet's page reads and keeps up by itself.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Bridge, DepositQuote, Paging, Wallet, Withdrawal } from "@ferrybridge/client";
import { addressOf } from "../../../typescript/src/keelchain/scripts.ts";
import { AddressKeeper, readKeelchain, readQuay } from "../../src/wallet/account.ts";
import { arrivalOf } from "../../src/wallet/Depositing.tsx";
import { unitsIn } from "../../src/wallet/inputs.ts";

test("every open withdrawal is read, however many newer ones there are", async () => {
  // Of 10,000, the newest 150 and the oldest 5 are in the state. Those with odd ids are due.
  const isInState = (id: number) => id < 5 || id >= 9_850;
  const all = Array.from({ length: 10_000 }, (_, id) => ({
    id,
    state: isInState(id) && id % 2 === 1 ? "reclaimable" : "paid",
  })).reverse();
  let reads = 0;
  const withdrawals = async ({ cursor, limit }: Paging) => {
    reads += 1;
    const items = all.filter((it) => it.id <= Number(cursor ?? Infinity));
    const rest = items.splice(limit!);
    const cursors = [rest[0], rest.find((it) => isInState(it.id))].map(
      (it) => it?.id.toString() ?? null,
    );
    return { items, next_cursor: cursors[0], state_cursor: cursors[1] };
  };
  const deposits = async () => ({ items: [], next_cursor: null });
  const wallet = { balance: async () => 0, deposits, withdrawals } as unknown as Wallet;
  const read = await readQuay(wallet, 1);
  const due = (rows: { state: string }[]) => rows.filter((it) => it.state === "reclaimable");
  assert.deepEqual(due(read.withdrawals), due(all));
  assert.deepEqual([reads, read.hasOlder], [4, true]);
});

test("activity goes back only as far as the list that is cut short", async () => {
  const reached = async (next_cursor: string | null) => {
    const items = [{ requested_height: 90 }, { requested_height: 70 }];
    const withdrawals = async () => ({ items, next_cursor, state_cursor: null });
    const deposits = async () => ({ items: [{ mined_height: 10 }], next_cursor: null });
    const wallet = { balance: async () => 0, deposits, withdrawals } as unknown as Wallet;
    return (await readQuay(wallet, 1)).reachedHeight;
  };
  assert.deepEqual([await reached("5"), await reached(null)], [70, 0]);
});

test("a deposit address that Quay has evicted is opened again", async () => {
  let [isOpen, openings] = [false, 0];
  const depositAddress = async () => (([isOpen, openings] = [true, openings + 1]), "address");
  const wallet = { depositAddress, isOpen: async () => isOpen } as unknown as Wallet;
  const bridge = { rosters: { toPay: async () => ({ roster: 0 }) } } as unknown as Bridge;
  const keeper = new AddressKeeper(bridge, wallet);
  await keeper.renew();
  await keeper.renew();
  assert.equal(openings, 1);
  isOpen = false;
  assert.deepEqual([await keeper.renew(), openings], ["address", 2]);
});

test("a fast deposit that no lender would take is given the standard wait", () => {
  const quote = { expected_blocks: 7, following_keelchain: true, operators_signing: true };
  const wait = (advance_fee: number) =>
    arrivalOf({ ...quote, advance_fee } as DepositQuote, true, 100).blocks;
  assert.deepEqual([wait(99), wait(100)], [7, 1]);
});

test("a fast deposit is given the wait that the latest of its size had", () => {
  const quote = { expected_blocks: 7, fast_blocks: 3, advance_fee: 100, following_keelchain: true };
  assert.equal(arrivalOf(quote as DepositQuote, true, 100).blocks, 3);
});

test("an old withdrawal to a taproot address that is no point leaves the wallet usable", async () => {
  const address = addressOf(Uint8Array.of(0x51, 32, ...Array(32).fill(0xff)));
  assert.equal(address, "bcrt1plllllllllllllllllllllllllllllllllllllllllllllllllllse0lp4e");
  const none = async () => [];
  const storage = { getItem: () => null, setItem: () => {} };
  const bridge = { keelchain: { unconfirmed: none }, network: {}, storage } as unknown as Bridge;
  const keelchainHoldings = async () => ({ balance: 7 });
  const wallet = {
    keys: {},
    keelchainHoldings,
    payments: none,
    dropped: none,
    givenUp: none,
    sent: none,
  };
  const batched = [{ id: 1, address, amount: 5 } as Withdrawal];
  const read = await readKeelchain(bridge, wallet as unknown as Wallet, new Set(), batched);
  assert.equal(read.balance, 7);
});

test("an amount may have a decimal comma or grouped thousands, unless it could be either", () => {
  const typed = ["0,5", ".5", "0,500", "12,5", "1,234.5", "1,234,567"];
  assert.deepEqual(typed.map(unitsIn), [5e7, 5e7, 5e7, 12.5e8, 1_234.5e8, 1_234_567e8]);
  assert.throws(() => unitsIn("1,500"), /could be 1500 or 1\.500/);
  for (const text of ["1.234,5", "1,2,3", ""]) assert.throws(() => unitsIn(text), /give a number/);
});
