// The wallet service's checkout, which it serves from crates/roles/wallet-service/src/http/checkout.
// With CHECKOUT_SHOTS set to a folder, it leaves screenshots there.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { WalletService } from "@ferrybridge/client/service";
import jsQR from "jsqr";
import type { Page } from "playwright-core";
import UPNG from "upng-js";
import { checkAccessible, DESKTOP, launch, PHONE, visit } from "../support/browser.ts";
import { Devnet } from "../support/devnet.ts";

const SHOP = "Tea & <b>Co</b>";
const TEXT = `<img src=x onerror=alert(1)> "A teapot" & ${"two".repeat(20)} cups`;

async function look(page: Page, heading: string, name: string) {
  await page.getByRole("heading", { name: heading, exact: true }).waitFor();
  await checkAccessible(page);
  const folder = process.env.CHECKOUT_SHOTS;
  if (folder) await page.screenshot({ path: join(folder, `${name}.png`), fullPage: true });
}

async function scan(page: Page): Promise<string | undefined> {
  const image = UPNG.decode(
    Uint8Array.from(await page.getByRole("img", { name: "QR code" }).screenshot()).buffer,
  );
  return jsQR(new Uint8ClampedArray(UPNG.toRGBA8(image)[0]!), image.width, image.height)?.data;
}

test("a checkout follows a payment on each ledger, through a failover", async (t) => {
  const [devnet, browser] = [new Devnet(), await launch()];
  t.after(() => Promise.all([browser.close(), devnet.stop()]));
  await devnet.start(500);
  const { account } = await devnet.wallet("shop", ["new"]);
  await devnet.wallet("devnet/alice", ["deposit", "1", "--fast"]);
  const tokenFile = join(devnet.folder, "token");
  const primary = await devnet.walletService("shop", tokenFile, "127.0.0.1:0", "--shop-name", SHOP);
  const service = new WalletService(primary.url, readFileSync(tokenFile, "utf8"));
  const sell = (key: string, lifetimeS = 900) => {
    const expiry_s = Math.floor(Date.now() / 1_000) + lifetimeS;
    const words = { description: TEXT, return_url: "https://shop.example/thanks" };
    return service.createInvoice({ key, amount: 25_000_000, expiry_s, ...words });
  };

  const first = await sell("order 1");
  const phone = await visit(browser, first.checkout_url, { ...PHONE, deviceScaleFactor: 2 });
  await look(phone.page, "Waiting for your payment", "phone-new");
  assert.deepEqual(await phone.page.locator("header p").allTextContents(), [SHOP, TEXT]);
  const link = await phone.page
    .getByRole("link", { name: "Open in a wallet" })
    .getAttribute("href");
  assert.match(link!, new RegExp(`^bitcoin:bcrt1\\w+\\?amount=0.25&.*quay=${first.invoice.id}$`));
  assert.equal(await scan(phone.page), link);
  await phone.page.getByText(/^Expires in 1[0-5]:\d\d$/).waitFor();
  await phone.page.evaluate(() => {
    const note = () => Object.assign(window, { changedMs: Date.now() });
    new MutationObserver(note).observe(document.querySelector("#panel")!, { childList: true });
  });
  await devnet.wallet("devnet/alice", ["send", "0.25", account, "--memo", first.invoice.id]);
  await look(phone.page, "Paid", "phone-paid");
  const { value: entry } = await service.entries().next();
  const lagMs = (await phone.page.evaluate<number>("changedMs")) - entry.time_ms;
  t.diagnostic(`the page showed the payment ${lagMs} ms after Quay dated its block`);
  assert.equal(await phone.page.getByRole("img").count(), 0);

  await devnet.control("setpace", "on_demand", 0);
  const second = await sell("order 2");
  const { page, faults } = await visit(browser, second.checkout_url, DESKTOP);
  await look(page, "Waiting for your payment", "desktop-new");
  const address = await page.locator("code").last().innerText();
  await primary.stop();
  await page.getByRole("alert").waitFor();
  const empty = ["--shop-name", SHOP, "--database", join(devnet.folder, "empty.sqlite")];
  await devnet.walletService("shop", tokenFile, new URL(primary.url).host, ...empty);
  await page.getByRole("alert").waitFor({ state: "hidden" });
  await devnet.control("faucet", [{ address, units: 10_000_000 }]);
  await page.setViewportSize(PHONE.viewport);
  await look(page, "Part of your payment is on its way", "phone-short");
  assert.match((await scan(page))!, new RegExp(`^bitcoin:${address}\\?amount=0.15&(?!.*quay=)`));
  await devnet.control("faucet", [{ address, units: 15_000_000 }]);
  await look(page, "Your payment is on its way", "phone-seen");
  assert.equal(await page.getByText("seen, and waiting for a block").count(), 2);
  await devnet.control("setpace", "fixed", 500);
  await look(page, "Paid", "phone-paid-on-keelchain");

  await page.goto((await sell("order 3", 2)).checkout_url);
  await look(page, "Expired", "phone-expired");
  assert.deepEqual([...phone.faults, ...faults], []);
});
