// The bridge's own scripts that follow from a roster, as in crates/protocol/tx-graph/src/bridge_script.rs.

import { hex } from "@scure/base";
import type { ScriptType } from "@scure/btc-signer";
import { quorum } from "../quay/committees.ts";
import type { Hex, Params, Roster } from "../types.ts";
import {
  branch,
  commitment,
  count,
  jointKeyOf,
  leaf,
  taproot,
  tree,
  unspendableKey,
} from "./scripts.ts";

export type BridgeScript = "vault" | "baton" | "receipt" | "stake" | "connector" | "announcement";

/** Deriving them takes two tweaks an operator. */
const derived = new WeakMap<Roster, Map<Hex, BridgeScript>>();

export function bridgeScripts(roster: Roster, params: Params) {
  const scripts = derived.get(roster) ?? derive(roster, params);
  derived.set(roster, scripts);
  return scripts;
}

function derive(roster: Roster, params: Params): Map<Hex, BridgeScript> {
  const jointKey = jointKeyOf(Object.values(roster.operators));
  const operators = Object.values(roster.operators).map((key) => hex.decode(key));
  const sequencers = roster.sequencers.map((key) => hex.decode(key));
  const enough = quorum(sequencers.length);
  const seal: ScriptType = [...count(sequencers), enough, "NUMEQUAL"];
  const sealed = leaf(...seal);
  const scripts = new Map<Hex, BridgeScript>();
  const add = (kind: BridgeScript, key: Uint8Array, root: Uint8Array = new Uint8Array()) =>
    scripts.set(hex.encode(taproot(key, root)), kind);

  const redeems = operators.map((key) => leaf(key, "CHECKSIGVERIFY", ...seal));
  add("vault", jointKey, params.veto_operators > 0 ? undefined : tree(redeems, 0));
  add("connector", jointKey, sealed);
  add("baton", unspendableKey("baton"), sealed);
  for (const key of operators) {
    add("receipt", key, commitment("receipt", new Uint8Array()));
    add("stake", key, commitment("seed", new Uint8Array()));
  }

  const [escapeKey, stakeKey] = [unspendableKey("harbour"), unspendableKey("quay-seed")];
  add("vault", escapeKey, sealed);
  add("stake", stakeKey, sealed);
  // A recovery leaf takes more sequencers than may cheat, or after an ejection, a quorum.
  for (const signers of [sequencers.length - enough + 1, enough]) {
    const recovery = (needed: number): ScriptType => [
      ...count(sequencers),
      signers,
      "NUMEQUALVERIFY",
      ...count(operators),
      needed,
      "NUMEQUAL",
    ];
    const wait: ScriptType = [params.escape_blocks, "CHECKSEQUENCEVERIFY", "VERIFY"];
    add("vault", escapeKey, branch(sealed, leaf(...wait, ...recovery(operators.length))));
    add("stake", stakeKey, branch(sealed, leaf(...recovery(quorum(operators.length)))));
  }
  return scripts;
}
