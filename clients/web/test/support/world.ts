// A devnet and a browser, for the length of one test.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import type { BrowserContextOptions } from "playwright-core";
import { DESKTOP, launch, type Visit, visit } from "./browser.ts";
import { Devnet } from "./devnet.ts";
import { User } from "./user.ts";

/** A refund takes 48 blocks. */
export const BLOCK_MS = 1_000;

export interface World {
  devnet: Devnet;
  /** A new profile at `url`. */
  arrive(url: string, hands?: "mouse" | "keyboard", screen?: BrowserContextOptions): Promise<User>;
  /** Every request of every page so far. */
  sent(): string[];
}

export async function inWorld(
  t: TestContext,
  play: (world: World) => Promise<void>,
  blockMs = BLOCK_MS,
) {
  const [devnet, browser, visits] = [new Devnet(), await launch(), [] as Visit[]];
  const arrive: World["arrive"] = async (url, hands, screen = DESKTOP) => {
    const seen = await visit(browser, url, screen);
    visits.push(seen);
    return new User(seen.page, hands);
  };
  try {
    await devnet.start(blockMs);
    await play({ devnet, arrive, sent: () => visits.flatMap((it) => it.sent) });
    assert.deepEqual(
      visits.flatMap((it) => it.faults),
      [],
    );
  } catch (error) {
    for (const { page, faults } of visits.filter(({ page }) => !page.isClosed())) {
      t.diagnostic(`${page.url()} showed:\n${await page.innerText("body")}\n${faults.join("\n")}`);
    }
    throw error;
  } finally {
    await browser.close();
    await devnet.stop();
  }
}
