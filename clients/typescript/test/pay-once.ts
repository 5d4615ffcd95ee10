// A program that makes one keyed payment, for a test to kill. Its one argument is an `Order`.

import { Bridge, Keys, type Public } from "../src/index.ts";
import { folderStorage } from "../src/node.ts";

export interface Order {
  published: Public;
  mnemonic: string;
  folder: string;
  clockLeadMs: number;
  kind: "send" | "withdraw";
  payee: string;
  amount: number;
  key: string;
}

const { published, mnemonic, folder, clockLeadMs, kind, payee, amount, key }: Order = JSON.parse(
  process.argv[2]!,
);
const { now } = Date;
Date.now = () => now() + clockLeadMs;
const bridge = new Bridge(published, { storage: await folderStorage(folder), timeoutMs: 60_000 });
const wallet = bridge.wallet(Keys.fromMnemonic(mnemonic));
console.log("ready");
if (kind === "send") await wallet.send(payee, amount, "", { key });
if (kind === "withdraw") await wallet.withdraw({ address: payee, amount, feeMax: 1e5, key });
process.exit(0);
