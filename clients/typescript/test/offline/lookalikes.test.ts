import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import type { Quay } from "../../src/quay/client.ts";
import { PaymentKey } from "../../src/quay/payment-keys.ts";

/** Each name, and the character that it is refused for. Rust's tests read the same file. */
const cases = JSON.parse(
  readFileSync(new URL("../../../test/lookalikes.json", import.meta.url), "utf8"),
) as [string, string | null][];

function keyOn(row: unknown, name: string): PaymentKey {
  const quay = { read: async () => ({ get: () => row, header: { height: 1 } }) };
  return new PaymentKey(quay as unknown as Quay, "01".repeat(32), name);
}

test("a new key that only looks like another is neither called unpaid nor signed", async () => {
  for (const [name, at] of cases) {
    const key = keyOn(null, name);
    if (at === null) {
      assert.equal((await key.standing()).is, "unpaid");
      assert.equal(key.digest.length, 64);
    } else {
      const names = (error: Error) => error.message.includes(at);
      await assert.rejects(key.standing(), names, JSON.stringify(name));
      assert.throws(() => key.digest, names);
    }
  }
});

test("such a key that Quay has already keeps its standing", async () => {
  assert.equal((await keyOn({ is: "closed" }, "\ufeffINV-1").standing()).is, "closed");
});
