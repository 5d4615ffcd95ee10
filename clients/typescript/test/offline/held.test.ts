import assert from "node:assert/strict";
import { test } from "node:test";
import { Bridge, Quay, RejectedError, UnreachableError } from "../../src/index.ts";
import { keys } from "../keelchain.ts";
import { serve } from "../liar.ts";
import { vectors } from "../vectors.ts";

test("a request that one node holds is not called rejected on the others' word", async (context) => {
  context.mock.method(Quay.prototype, "refresh", async () => {});
  context.mock.method(Quay.prototype, "fate", async () => "open");
  for (const [first, expected] of [
    [{ status: 202, json: {} }, UnreachableError],
    [null, UnreachableError],
    [{ status: 503, json: {} }, RejectedError],
  ] as const) {
    let holder: number | undefined;
    const urls = vectors.parameters.network.sequencers.map((_: unknown, seat: number) =>
      serve(context, async () =>
        (holder ??= seat) === seat ? first : { status: 422, json: { message: "no" } },
      ),
    );
    const bridge = new Bridge({ ...vectors.parameters, quay_urls: await Promise.all(urls) });
    const wallet = bridge.wallet(keys);
    const request = wallet.sign({ transfer: { to: keys.accountKey, amount: 5 } });
    for (const _ of [1, 2]) await assert.rejects(wallet.submit(request), expected);
  }
});

test("a withdrawal is signed with the key that it is given", () => {
  const wallet = new Bridge({ ...vectors.parameters, quay_urls: [] }).wallet(keys);
  const { action } = wallet.signWithdrawal({
    address: keys.address,
    amount: 1e6,
    feeMax: 1e5,
    key: "a",
  });
  assert.ok("keyed" in action);
});

test("the largest withdrawal leaves the fee of its key", async (context) => {
  const bridge = new Bridge({ ...vectors.parameters, quay_urls: [] });
  const limits = { withdrawal_min: 1, withdrawal_max: 1e9, withdrawal_room: 1e9 };
  context.mock.method(bridge, "balance", async () => 1e6);
  context.mock.method(bridge, "limits", async () => limits);
  context.mock.method(bridge, "quoteWithdrawal", async () => ({ fee: 500 }));
  const most = await bridge.wallet(keys).withdrawalMax(keys.address, { key: "a" });
  assert.equal(most, 1e6 - 500 - 2 * bridge.network.fee);
});
