// What tests that run under `ferry devnet --exec` share.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { accountOf, Bridge, Keys, newMnemonic, type Public, type Wallet } from "../src/index.ts";

const PATIENCE_MS = 180_000;

function fileIn(variable: string) {
  const path = process.env[variable];
  if (!path) throw new Error(`${variable} is not set: run this under ferry devnet --exec`);
  return JSON.parse(readFileSync(path, "utf8"));
}

export const published: Public = fileIn("FERRY_NETWORK");
export const bridge = new Bridge(published, { timeoutMs: 60_000 });
const alice = bridge.wallet(Keys.fromMnemonic(fileIn("FERRY_WALLET").mnemonic));

/** Asks until the answer is something. */
export async function until<T>(what: string, look: () => Promise<T>): Promise<NonNullable<T>> {
  for (const deadline = Date.now() + PATIENCE_MS; Date.now() < deadline; await sleep(100)) {
    const found = await look();
    if (found) return found;
  }
  throw new Error(`gave up waiting for ${what}`);
}

export function stranger(): Keys {
  return Keys.fromMnemonic(newMnemonic());
}

/** A new user, with coins on Keelchain. */
export async function user(amount: number): Promise<{ wallet: Wallet; mnemonic: string }> {
  const mnemonic = newMnemonic();
  const wallet = bridge.wallet(Keys.fromMnemonic(mnemonic));
  await until("Alice's change", async () => (await alice.keelchainBalance()) > amount);
  await alice.pay(wallet.keys.address, amount);
  await until("the gift", () => wallet.keelchainBalance());
  return { wallet, mnemonic };
}

const TOO_LITTLE = 50_000;

/** Pays a deposit address less than the least deposit, as only an outside wallet would. */
export async function payTooLittle(address: string): Promise<void> {
  const gift = { act: "faucet", address, amount: TOO_LITTLE };
  const headers = { "content-type": "application/json" };
  const url = `${process.env.FERRY_WEB_URL}/devnet`;
  await fetch(url, { method: "POST", headers, body: JSON.stringify(gift) });
}

/** The same to a wallet's own address. Returns the payment's outpoint. */
export async function depositTooLittle(wallet: Wallet): Promise<string> {
  await payTooLittle(await wallet.depositAddress());
  const find = async () => (await wallet.payments()).find(({ value }) => value === TOO_LITTLE);
  return (await until("the payment", find)).outpoint;
}

/** A new user, with nearly `amount` on Quay, and as much again on Keelchain. */
export async function depositor(amount: number): ReturnType<typeof user> {
  const made = await user(2 * amount);
  await made.wallet.deposit(amount);
  await until("the mint", () => made.wallet.balance());
  return made;
}

export function strangersAccount(): string {
  return accountOf(stranger().accountKey, published.network);
}
