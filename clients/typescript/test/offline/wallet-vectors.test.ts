// What `ferry wallet` accepts and refuses, this client must too.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { hex } from "@scure/base";
import {
  FerryError,
  firstKeyOf,
  Keys,
  linkIn,
  mnemonicIn,
  newMnemonic,
  payeeIn,
  quayPayeeIn,
  uriOf,
} from "../../src/index.ts";
import { invoiceRow } from "../../src/invoice-states.ts";
import { finalized } from "../../src/keelchain/psbts.ts";
import { addressOf } from "../../src/keelchain/scripts.ts";

const path = new URL("../../../../../testing/wallet-vectors.json", import.meta.url);
const vectors = JSON.parse(readFileSync(path, "utf8"));

const READERS: Record<string, (text: string) => object> = {
  words: (text) => ({ mnemonic: mnemonicIn(text), address: Keys.fromMnemonic(text).address }),
  links: payeeIn,
  payment_links: (text) => {
    const { quay, invoice, ...rest } = linkIn(text);
    const { account, memo } = quayPayeeIn(quay!);
    const { expiry_s, reference } = invoice ?? {};
    const row = invoice && invoiceRow(invoice, { devnet: true }).key;
    const written = uriOf(linkIn(text));
    return JSON.parse(
      JSON.stringify({ written, ...rest, account, memo, expiry_s, reference, row }),
    );
  },
  keychains: async (text) => {
    const [words = "", which = ""] = text.split("\n");
    const isNumber = /^\d+$/.test(which);
    const keys = isNumber
      ? Keys.fromMnemonic(words).sibling(+which)
      : Keys.fromMnemonic(words, which);
    const scripts = await keys.keychain.load();
    const sampled = [0, 1, 499, 500, 999].flatMap((nth) => scripts[nth] ?? []);
    // The worker has derived those, and the other library derives each again.
    const again = sampled.map(
      (script) => keys.keychain.entryAt(keys.keychain.placeOf(script)!).script,
    );
    assert.deepEqual(again, sampled);
    const addresses = sampled.map((script) => addressOf(hex.decode(script)));
    return { account: keys.accountKey, count: scripts.length, addresses };
  },
  descriptors: (text) => {
    const { key, origin } = firstKeyOf(text);
    const fingerprint = origin.fingerprint.toString(16).padStart(8, "0");
    const { address } = Keys.fromMnemonic(newMnemonic(), text);
    return { key: hex.encode(key), address, fingerprint, path: origin.path };
  },
  psbts: async (text) => {
    const { transaction, fee } = await finalized(text);
    assert.equal((await finalized(new TextEncoder().encode(text))).transaction.id, transaction.id);
    return { txid: transaction.id, fee: Number(fee) };
  },
};

/** Where a message doesn't use the cause's own name. */
const CAUSES: Record<string, RegExp> = {
  address: /wrong character|a URI|no Keelchain address/,
  unspendable: /unspendable|anyone could spend/,
};

for (const [kind, read] of Object.entries(READERS)) {
  for (const { name, text, refused, position, ...expected } of vectors[kind]) {
    test(`${kind}: ${name}`, async () => {
      if (!refused) return assert.deepEqual(await read(text), expected);
      await assert.rejects(async () => read(text), FerryError);
      const cause = CAUSES[refused] ?? RegExp(position ? `word ${position} ` : refused);
      await assert.rejects(async () => read(text), cause);
    });
  }
}
