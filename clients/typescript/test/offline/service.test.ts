import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { BadEventError, readEvent, WalletService } from "../../src/service/index.ts";

test("an event is read only with its signature, and while it is fresh", (t) => {
  const { secret, headers, body } = JSON.parse(readFileSync("test/event.json", "utf8"));
  const now = t.mock.method(Date, "now", () => 1_800_000_000_000);
  assert.equal(readEvent(`${secret}\n`, headers, body).type, "payout.paid");
  assert.throws(() => readEvent(secret, headers, `${body} `), BadEventError);
  assert.throws(() => readEvent(secret.replace("A", "B"), headers, body), BadEventError);
  assert.throws(() => readEvent("", headers, body), BadEventError);
  now.mock.mockImplementation(() => 1_800_000_301_000);
  assert.throws(() => readEvent(secret, headers, body), /too old/);
});

test("a refusal after an attempt with no answer leaves the payout in doubt", async (t) => {
  const statuses = [503, 401, 401];
  const server = createServer((_, answer) => answer.writeHead(statuses.shift()!).end("a proxy"));
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const service = new WalletService(
    `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    "token",
  );
  const pay = () => service.pay("a", { to: "payee", amount: 1 });
  await assert.rejects(pay, { name: "ServiceUnavailableError", message: /401/ });
  await assert.rejects(pay, { name: "ServiceError", code: "http" });
});
