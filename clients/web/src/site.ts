// The bridge that this page belongs to, as every component sees it.

import { Bridge, type Public } from "@ferrybridge/client";
import { createContext } from "preact";
import { useContext } from "preact/hooks";
import { chosenNode } from "./model/saved.ts";
import { ask, type Devnet } from "./model/server.ts";
import { startWorker } from "./workers.ts";

const REAL_BLOCK_MS = 600_000;
/** A read that takes longer counts as an outage. A request goes on being sent again after it. */
const PATIENCE_MS = 12_000;

export interface Site {
  bridge: Bridge;
  parameters: Public;
  /** Whether this server has a devnet's controls. */
  hasControls: boolean;
  /** Unknown on a devnet's plain relay. */
  blockMs: number | null;
  /** How often to ask for news that isn't pushed. */
  pollMs: number;
  /** Quay counts as down once it is this many Keelchain blocks behind. */
  lateBlocks: number;
}

export async function loadSite(): Promise<Site> {
  const served = await ask<Public>("network.json");
  if (!served) throw new Error("this server has no network file");
  const keelchain_url = chosenNode() ?? new URL(served.keelchain_url, location.href).href;
  // A server that has no copy of Quay lists a path to each node.
  const paths = served.quay_urls.length > 0 ? served.quay_urls : [""];
  const quay_urls = paths.map((path) => location.origin + path);
  const index_urls = served.index_urls?.map((path) => location.origin + path) ?? [];
  const parameters = { ...served, quay_urls, index_urls, keelchain_url };
  const isDevnet = parameters.network.devnet;
  // The page does without the controls, which a proxy may hide.
  const devnet = isDevnet ? await ask<Devnet>("devnet").catch(() => null) : null;
  // The page may call no other origin than its own.
  const options = { storage: localStorage, timeoutMs: PATIENCE_MS, followsSeats: false };
  return {
    bridge: new Bridge(parameters, { ...options, signingWorker: () => startWorker("signing.js") }),
    parameters,
    hasControls: devnet !== null,
    blockMs: isDevnet ? (devnet?.block_ms ?? null) : REAL_BLOCK_MS,
    pollMs: isDevnet ? 500 : 5_000,
    lateBlocks: isDevnet ? 4 : 2,
  };
}

export const SiteContext = createContext<Site | null>(null);

export function useSite(): Site {
  const site = useContext(SiteContext);
  if (!site) throw new Error("no component is drawn before the site has loaded");
  return site;
}
