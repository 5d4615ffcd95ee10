// A real browser, and the checks that hold for every page that it opens.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import axe from "axe-core";
import { type Browser, type BrowserContextOptions, chromium, type Page } from "playwright-core";

export const PHONE = { viewport: { width: 360, height: 740 } };
export const DESKTOP = { viewport: { width: 1200, height: 900 } };
/** A busy machine slows a test down, but doesn't fail it. */
export const PATIENCE_MS = 150_000;

export function launch(): Promise<Browser> {
  const folders = (process.env.PATH ?? "").split(delimiter);
  const names = ["chromium", "chromium-browser", "google-chrome"];
  const found = names.flatMap((name) => folders.map((it) => join(it, name))).find(existsSync);
  const executablePath = process.env.CHROMIUM ?? found;
  assert(executablePath, "no Chromium is on the PATH: run scripts/setup, or set CHROMIUM");
  return chromium.launch({
    executablePath,
    args: [
      "--disable-gpu",
      "--no-proxy-server",
      "--disable-lcd-text",
      "--font-render-hinting=none",
    ],
  });
}

export interface Visit {
  page: Page;
  /** Uncaught errors, and breaches of the content security policy. */
  faults: string[];
  /** The address and body of every request that the page made. */
  sent: string[];
}

/** Opens `url` in a profile that has never been used. */
export async function visit(browser: Browser, url: string, options: BrowserContextOptions) {
  const context = await browser.newContext(options);
  context.setDefaultTimeout(PATIENCE_MS);
  const seen: Visit = { page: await context.newPage(), faults: [], sent: [] };
  seen.page.on("pageerror", (error) => seen.faults.push(error.message));
  seen.page.on("console", (message) => {
    if (/Content.Security.Policy/i.test(message.text())) seen.faults.push(message.text());
  });
  seen.page.on("request", (request) => seen.sent.push(`${request.url()} ${request.postData()}`));
  await seen.page.goto(url);
  return seen;
}

/** No rule of axe is broken in either theme, and nothing sticks out sideways. */
export async function checkAccessible(page: Page): Promise<void> {
  await page.evaluate(axe.source);
  for (const colorScheme of ["dark", "light"] as const) {
    await page.emulateMedia({ colorScheme });
    const { violations } = await page.evaluate<axe.AxeResults>("axe.run()");
    const broken = violations.flatMap(({ id, nodes }) => nodes.map((it) => `${id}: ${it.html}`));
    assert.deepEqual(broken, [], `in the ${colorScheme} theme`);
  }
  const excess = await page.evaluate(() => document.documentElement.scrollWidth - innerWidth);
  assert(excess <= 0, `the page is ${excess} pixels too wide`);
}

/** The page's node gives this answer to `estimatesmartfee`. */
export async function estimate(page: Page, result: object): Promise<void> {
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.route(/\/keelchain$/, (route) =>
    route.request().postData()?.includes("estimatesmartfee")
      ? route.fulfill({ json: { result } })
      : route.continue(),
  );
}
