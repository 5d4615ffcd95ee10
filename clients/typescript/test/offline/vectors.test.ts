import assert from "node:assert/strict";
import { test } from "node:test";
import { hex } from "@scure/base";
import { Bridge, Keys, ProofError, requestId } from "../../src/index.ts";
import { depositOutput, announcementOf } from "../../src/keelchain/scripts.ts";
import { refund, signed } from "../../src/keelchain/transactions.ts";
import { Reader } from "../../src/quay/codec.ts";
import { pathOf } from "../../src/quay/trie.ts";
import { decodeChange, RosterChain } from "../../src/roster-chain.ts";
import { serve } from "../liar.ts";
import { vectors } from "../vectors.ts";

const keys = Keys.fromMnemonic(vectors.keys.mnemonic);
const bridgeAt = (url: string) =>
  new Bridge({ ...vectors.parameters, quay_urls: [url], keelchain_url: "" });

test("a mnemonic gives the same keys", () => {
  const { account } = bridgeAt("").wallet(keys);
  const { origin: _origin, canSign: _canSign, ...names } = keys;
  assert.deepEqual({ mnemonic: vectors.keys.mnemonic, account, ...names }, vectors.keys);
});

test("each action gives the same id and signature", () => {
  for (const { request, id } of vectors.requests) {
    const { action, nonce, expiry_s } = request;
    assert.deepEqual(bridgeAt("").wallet(keys).sign(action, nonce, expiry_s), request);
    assert.equal(requestId(request), id);
  }
});

test("a key has the same place in the trie, whatever its first byte", () => {
  for (const [key, path] of vectors.paths)
    assert.equal(hex.encode(pathOf(hex.decode(key))), path, key);
});

test("each kind of roster gives the same deposit address and the same Refund", async () => {
  for (const { roster, params, address, coin, refund_txid } of vectors.addresses) {
    const output = depositOutput(announcementOf(roster, params), params, keys);
    assert.equal(output.address, address);
    assert.equal(
      (await signed(keys, refund(keys, { coin, output, blocks: params.refund_blocks }, 10_000))).id,
      refund_txid,
    );
  }
});

test("rosters follow from their changes, and from no change that lacks a signature", () => {
  for (const { founders, params, steps } of vectors.lineages) {
    const rosterChain = new RosterChain(founders, params);
    for (const { row, change, roster, forgeries } of steps) {
      for (const forgery of forgeries) assert.throws(() => rosterChain.extend(forgery), ProofError);
      assert.deepEqual(decodeChange(new Reader(hex.decode(row))), change);
      rosterChain.extend(change);
      assert.deepEqual(rosterChain.rosters.at(-1), roster);
    }
  }
});

test("every state of a crossing is proven, and no field of it can be changed", async (context) => {
  const states = new Set<string>();
  const forgeries = vectors.crossings.map(async (answer: any) => {
    const { item } = answer;
    const ask = (url: string) =>
      item.outpoint ? bridgeAt(url).deposit(item.outpoint) : bridgeAt(url).withdrawal(item.id);
    assert.deepEqual(
      await ask(await serve(context, async () => ({ status: 200, json: answer }))),
      item,
    );
    states.add(item.state);
    const fields = Object.keys(item).filter((it) => !["id", "outpoint", "reason"].includes(it));
    for (const field of fields) {
      const lie = { ...answer, item: { ...item, [field]: item[field] + 1 } };
      await assert.rejects(
        ask(await serve(context, async () => ({ status: 200, json: lie }))),
        ProofError,
        field,
      );
    }
  });
  await Promise.all(forgeries);
  assert.deepEqual([...states].sort(), vectors.states.sort());
});
