// An operator's and a lender's console, which their own nodes serve from crates/support/books/page.
// With CONSOLE_SHOTS set to a folder, it leaves screenshots there.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import type { Page } from "playwright-core";
import { checkAccessible, DESKTOP, launch, PATIENCE_MS, PHONE, visit } from "../support/browser.ts";
import { Devnet } from "../support/devnet.ts";

const FERRY = process.env.FERRY ?? resolve("../../target/release/ferry");

async function ferry(devnet: Devnet, role: string, index: number, ...command: string[]) {
  const config = join(devnet.folder, `devnet/${role}-${index}/config.toml`);
  return (await promisify(execFile)(FERRY, [role, "--config", config, ...command])).stdout.trim();
}

async function shoot(page: Page, name: string) {
  const folder = process.env.CONSOLE_SHOTS;
  if (folder) await page.screenshot({ path: join(folder, `${name}.png`), fullPage: true });
}

test("a console shows its books to whoever has its token, and to nobody else", async (t) => {
  const [devnet, browser] = [new Devnet(), await launch()];
  t.after(() => Promise.all([browser.close(), devnet.stop()]));
  await devnet.start(500);
  await devnet.advance(
    () => devnet.wallet("devnet/alice", ["deposit", "2", "--fast", "--no-wait"]),
    async () => {
      const deadline = Date.now() + PATIENCE_MS;
      while (!(await devnet.wallet("devnet/alice", ["balance"])).quay)
        assert(Date.now() < deadline, "no lender advanced it");
    },
  );
  await devnet.wallet("devnet/alice", ["withdraw", "1"]);
  const books = [0, 1, 2, 3].map((index) => ferry(devnet, "operator", index, "books", "--json"));
  const payer = (await Promise.all(books)).findIndex((it) => JSON.parse(it).turnover[0].units > 0);
  const link = await ferry(devnet, "operator", payer, "console");
  const lendersLink = await ferry(devnet, "lender", 0, "console");
  const [url = "", token = ""] = link.split("#");
  const [, anothersToken = ""] = lendersLink.split("#");

  for (const authorization of ["", "Bearer ", `Bearer ${anothersToken}`, `Bearer ${token}0`]) {
    const answer = await fetch(`${url}books`, { headers: authorization ? { authorization } : {} });
    assert.deepEqual([answer.status, await answer.text()], [401, "that is not its token"]);
  }
  const { page, faults, sent } = await visit(browser, url, PHONE);
  const unlock = async (given: string) => {
    await page.getByLabel("Token").fill(given);
    await page.getByRole("button", { name: "Open the books" }).click();
  };
  await unlock(anothersToken);
  await page.getByText("That is not this node's token.").waitFor();
  assert.equal(await page.getByRole("table").count(), 0);
  await checkAccessible(page);
  await shoot(page, "locked");

  await unlock(token);
  await page.getByRole("heading", { name: `Operator ${payer}` }).waitFor();
  await page.getByRole("row", { name: "Paid to users 1.00000000" }).waitFor();
  await page.getByRole("row", { name: /^Fronted and not yet repaid 1\.000\d{5}$/ }).waitFor();
  await page.getByRole("row", { name: /^Fees earned 0\.000[1-9]/ }).waitFor();
  await checkAccessible(page);
  await shoot(page, "operator-phone");
  await page.setViewportSize(DESKTOP.viewport);
  await shoot(page, "operator");

  await page
    .locator(".entries")
    .getByText(/\d{4}(,| at) \d\d:\d\d:\d\d \w+/)
    .first()
    .waitFor();
  const saving = page.waitForEvent("download");
  await page.getByRole("button", { name: "Download the whole books as CSV" }).click();
  const saved = readFileSync(await (await saving).path(), "utf8");
  const [, day, block] = /^(\S+),(\d+),\w+,Payout,fronted,1$/m.exec(saved) ?? assert.fail(saved);
  const hash = await devnet.keelchain().call("getblockhash", [Number(block)]);
  const { time } = await devnet.keelchain().call<{ time: number }>("getblockheader", [hash]);
  assert.equal(day, new Date(1000 * time).toISOString().slice(0, 10));

  await page.getByRole("button", { name: "Lock" }).click();
  await page.reload();
  await page.getByLabel("Token").waitFor();
  assert.equal(await page.getByRole("table").count(), 0);

  await page.goto(lendersLink);
  await page.getByRole("row", { name: /^Advanced to depositors 1\.99/ }).waitFor();
  assert(!page.url().includes(anothersToken), "the token stays in the address bar");
  await checkAccessible(page);
  await shoot(page, "lender");

  // A paused node takes a call and never answers it.
  await page.route("**/books", () => {});
  await page
    .getByRole("alert")
    .getByText(/doesn't answer\. These figures are from/)
    .waitFor();
  await page.unrouteAll();
  const outage = { method: "POST", body: JSON.stringify({ act: "outage", of: "bridge" }) };
  const headers = { "content-type": "application/json" };
  assert((await fetch(new URL("devnet", devnet.webUrl), { ...outage, headers })).ok);
  await page.reload();
  await page
    .getByRole("alert")
    .getByText(/quay_stalled|not caught up with Quay/)
    .waitFor();
  await page.getByText(/^Quay is down, or this node is cut off from it/).waitFor();
  await page.getByText(/^It is not lending/).waitFor();
  await shoot(page, "stalled");

  await page.setViewportSize(PHONE.viewport);
  await page.route(/books/, (route) => route.abort());
  await page.getByRole("button", { name: "Download the whole books as CSV" }).click();
  await page.waitForFunction(() => {
    const problem = document.querySelector("[role=alert]")!;
    return /doesn't answer/.test(problem.textContent!) && problem.getBoundingClientRect().top >= 0;
  });
  assert(!sent.some((it) => it.includes(token)), "the token was sent in an address");
  assert.deepEqual(faults, []);
});
