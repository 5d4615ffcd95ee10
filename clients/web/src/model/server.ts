// The routes of the app's own server: `crates/support/web/src/overview`, and a devnet's controls.

import { jsonOf } from "@ferrybridge/client";

export interface Overview {
  time_ms: number;
  quay: {
    height: number;
    time_ms: number;
    keelchain_height: number;
    has_deep_reorg: boolean;
    alarms: string[];
  };
  keelchain: { blocks: Block[]; reorgs: Reorg[] };
  sees_keelchain: boolean;
  vault: Sample[];
  turns: { sequencer: number; first_height: number; blocks: number }[];
  sequencers: { index: number; is_benched: boolean }[];
  operators: { id: number; standing: Standing; bond: number; credit: number }[];
  claims: { open: number; shown: Claim[] };
}

export type Block = { height: number; hash: string; transactions: number };
export type Reorg = { height: number; depth: number; time_ms: number };
export type Sample = { height: number; minted: number; buried: number };
export type Standing = "active" | "benched" | "barred" | "suspected" | "ejected";

export type Claim = {
  txid: string;
  lot: number;
  value: number;
  operator: number | null;
  is_approved: boolean;
  mined: number;
} & (
  | { state: "unanswered"; challenge_height: number; take_height: number }
  | { state: "released"; take_height: number }
  | { state: "killed" | "taken"; by: string; height: number }
  | { state: "lapsed" }
);

export type Outage = "none" | "operators" | "bridge";

export interface Devnet {
  block_ms: number;
  outage: Outage;
  false_claims_left: number;
}

export type DevnetAct =
  | { act: "faucet"; address: string; amount: number }
  | { act: "mine"; blocks: number }
  | { act: "reorg"; depth: number }
  | { act: "false_claim" }
  | { act: "outage"; of: Outage };

const TIMEOUT_MS = 20_000;

/** Gets JSON, or posts `body`. It is null if this server has no such route. */
export async function ask<T>(path: string, body?: unknown): Promise<T | null> {
  const headers = { "content-type": "application/json" };
  const post = body === undefined ? {} : { method: "POST", headers, body: JSON.stringify(body) };
  const answer = await fetch(path, { ...post, signal: AbortSignal.timeout(TIMEOUT_MS) }).catch(
    () => {
      throw new Error("this site's server doesn't answer");
    },
  );
  const json = await jsonOf(answer).catch(() => null);
  if (!answer.ok && json?.code === "not_found") return null;
  if (!answer.ok || !json) throw new Error(json?.message ?? `the server said ${answer.status}`);
  return json;
}
