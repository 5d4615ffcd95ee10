// The TypeScript wallets' part in make.py. Carol and Dave share one storage, as in one browser.

import { existsSync, readFileSync, writeFileSync } from "node:fs";

const [client, step, payee] = process.argv.slice(2);
const { Bridge, Keys } = await import(client);
const read = (path) => JSON.parse(readFileSync(path, "utf8"));
const write = (path, value) => writeFileSync(path, JSON.stringify(value, null, 1));

const items = existsSync("storage.json") ? read("storage.json") : {};
/** While it is set, nothing is saved once a request is pending, as if the program had then died. */
let diesWhenPending = false;
let isDead = false;
const storage = {
  getItem: (key) => items[key] ?? null,
  setItem(key, value) {
    items[key] = value;
    if (!isDead) write("storage.json", items);
    isDead ||= diesWhenPending && key.includes("/pending/") && value !== "[]";
  },
};
const mnemonics = [`${"abandon ".repeat(11)}about`, `${"zoo ".repeat(11)}wrong`];
const bridge = new Bridge(read("network.json"), { storage, timeoutMs: step === "never-land" ? 3000 : 30000 });
const [carol, dave] = mnemonics.map((words) => bridge.wallet(Keys.fromMnemonic(words)));

if (step === "new") {
  const [account, second_account, keelchain_address] = [carol.account, dave.account, carol.keys.address];
  const deposit_address = await carol.depositAddress();
  const fast_deposit_address = await dave.depositAddress({ fast: true });
  const addresses = { keelchain_address, cold_address: dave.keys.address, deposit_address, fast_deposit_address };
  write("keys.json", { mnemonics, account, second_account, ...addresses });
} else if (step === "use") {
  await carol.deposit(60_000_000);
  await carol.send(payee, 5_000_000, "order 42");
  await carol.send(dave.account, 20_000_000, "", { key: "capital-of-dave" });
  await carol.withdraw({ address: carol.keys.address, amount: 10_000_000, feeMax: 1_000_000 });
} else if (step === "buried" || step === "unmined") {
  write(`${step}.json`, { key: step, address: payee, amount: 22_000_000, outpoint: await carol.pay(payee, 22_000_000, { key: step }) });
} else if (step === "land-unheard") {
  diesWhenPending = true;
  await dave.send(payee, 3_000_000, "landed, unheard");
} else {
  await carol.send(payee, 2_000_000, "never landed").catch(() => {});
}
process.exit(0);
