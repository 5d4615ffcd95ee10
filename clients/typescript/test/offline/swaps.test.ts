import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { decide, type Funding } from "../../src/swaps/deciding.ts";
import { markerScript, type Side } from "../../src/swaps/swap.ts";

const { tips, depths, sha256 }: { tips: number[]; depths: number[]; sha256: string } = JSON.parse(
  readFileSync(new URL("../../../test/swap-decisions.json", import.meta.url), "utf8"),
);

test("each side of a swap decides as the command line does", () => {
  const [txid, secrets] = ["", [null, "02".repeat(32)]];
  const sides = [false, true].flatMap((flag): Side[] => [
    { is: "claimer", hasShown: flag },
    ...secrets.map((secret) => ({ is: "funder" as const, hasAgreed: flag, secret })),
  ]);
  const spends = [
    null,
    ...depths.flatMap((depth) => secrets.map((secret) => ({ txid, depth, secret }))),
  ];
  const spent = depths.flatMap((depth): Funding[] => [
    { is: "displaced", txid, depth },
    ...spends.map((spend) => ({ is: "made" as const, txid, depth, spend })),
  ]);
  const decisions = createHash("sha256");
  for (const side of sides)
    for (const tip of tips)
      for (const lock of ["unknown", "live", "unlocked", "returned", "forgotten"] as const)
        for (const funding of [{ is: "none" as const }, ...spent]) {
          const swap = { refundHeight: 1_000, confirmations: 4, side };
          const { state, isFinal, send, unlocks } = decide(swap, { tip, lock, funding }, 6);
          decisions.update(`"${state}" ${isFinal} ${send} ${unlocks}\n`);
        }
  assert.equal(decisions.digest("hex"), sha256);
});

test("a marker is the command line's, which nobody can spend", () => {
  const key = "79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798";
  const script = "5120670d0e0c409770832d9ca7b0324706d883fe0b48ae1f07d6e4e762fea4a29939";
  assert.equal(Buffer.from(markerScript(key)).toString("hex"), script);
});
