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
