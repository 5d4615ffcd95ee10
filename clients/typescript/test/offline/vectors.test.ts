import assert from "node:assert/strict";
import { test } from "node:test";
import { hex } from "@scure/base";
import { ALL_CHOICES, sweepFeeMax } from "../../src/deposit-terms.ts";
import { bridgeScripts } from "../../src/keelchain/bridge-scripts.ts";
import { addressKeyRow, bridgeScriptRow, checkDestination } from "../../src/payees.ts";
import { openAddress } from "../../src/quay/rows.ts";
import { BadPayeeError, Bridge, Keys, ProofError, requestId } from "../../src/index.ts";
import { addressOf, depositOutput, announcementOf } from "../../src/keelchain/scripts.ts";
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

test("each kind of roster, with each choice, gives the same deposit address and Refund", async () => {
  for (const { roster, params, deposit_keys, variants } of vectors.addresses) {
    const announcement = announcementOf(roster, params, deposit_keys ?? undefined);
    assert.deepEqual(
      variants.map((variant: any) => variant.choices),
      ALL_CHOICES,
    );
    for (const { choices, address, row_key, fee_max, coin, refund_txid } of variants) {
      const terms = { accountKey: keys.accountKey, refundKey: keys.refundKey, ...choices };
      const output = depositOutput(announcement, params, terms);
      assert.deepEqual([output.address, openAddress(0, terms).key], [address, row_key]);
      for (const [amount, most] of fee_max) assert.equal(sweepFeeMax(amount, choices), most);
      const draft = refund(keys, { coin, output, blocks: params.refund_blocks }, 10_000);
      assert.equal((await signed(keys, draft)).id, refund_txid);
    }
  }
});

test("each kind of roster gives the same scripts of the bridge's own", () => {
  for (const { roster, params, bridge_scripts } of vectors.addresses) {
    const scripts = bridgeScripts(roster, params);
    assert.deepEqual(Object.fromEntries(scripts), bridge_scripts);
  }
});

test("each kind of payee has the same rows, and is refused for the same amounts", () => {
  for (const { key, row_keys, row, verdicts, ...destination } of vectors.destinations) {
    assert.deepEqual([bridgeScriptRow(key).key, addressKeyRow(key).key], row_keys);
    const kind = row && bridgeScriptRow(key).decode(new Reader(hex.decode(row)));
    assert.equal(kind, destination.bridgeScript);
    for (const [amount, isAllowed] of verdicts) {
      const check = () => checkDestination(destination, amount, vectors.parameters.settings);
      if (isAllowed) check();
      else assert.throws(check, BadPayeeError);
    }
  }
});

test("while Quay is down, a payment to the vault is still refused", async () => {
  const { roster, settings } = vectors.parameters;
  const [vault] = bridgeScripts(roster, settings.params).keys();
  const wallet = bridgeAt("http://127.0.0.1:1").wallet(keys);
  await assert.rejects(wallet.pay(addressOf(hex.decode(vault!)), 1e8), /the bridge's vault/);
});

test("rosters follow from their changes, and from no change that lacks a signature", () => {
  for (const { founders, params, steps } of vectors.lineages) {
    const rosterChain = new RosterChain(founders, params);
    for (const { row, change, roster, deposit_keys, forgeries } of steps) {
      for (const forgery of forgeries) assert.throws(() => rosterChain.extend(forgery), ProofError);
      assert.deepEqual(decodeChange(new Reader(hex.decode(row))), change);
      rosterChain.extend(change);
      assert.deepEqual(rosterChain.rosters.at(-1), roster);
      const newest = rosterChain.rosters.length - 1;
      assert.deepEqual(rosterChain.depositKeys.get(newest) ?? null, deposit_keys);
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
