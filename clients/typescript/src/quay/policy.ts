// The keys that act for an account, as Quay encodes them.

import { hex } from "@scure/base";
import type { Hex } from "../types.ts";
import { blob, byte, id32, join, varint } from "./codec.ts";
import { row, type Row } from "./rows.ts";

/** Keys are in hexadecimal, as `keyOf` gives them. */
export interface Policy {
  /** How many owners must sign a request. */
  threshold: number;
  owners: Hex[];
  /** A key that may pay alone: at most `daily_limit` in any 24 hours, and only `payees` if it has any. */
  hot_key?: {
    key: Hex;
    daily_limit: number;
    payees?: ({ account: Hex } | { script: Hex })[];
  } | null;
}

export function encodePolicy({ threshold, owners, hot_key }: Policy): Uint8Array {
  const start = join(byte(threshold), varint(owners.length), ...owners.map(id32));
  if (!hot_key) return join(start, byte(0));
  const { key, daily_limit, payees = [] } = hot_key;
  const listed = payees.map((it) =>
    "account" in it ? join(byte(0), id32(it.account)) : join(byte(1), blob(hex.decode(it.script))),
  );
  return join(start, byte(1), id32(key), varint(daily_limit), varint(listed.length), ...listed);
}

export function policyRow(account: Hex): Row<Policy> {
  return row(225, [id32(account)], (from) => ({
    threshold: from.byte(),
    owners: from.list(() => from.id32()),
    hot_key: from.option(() => ({
      key: from.id32(),
      daily_limit: from.number(),
      payees: from.list(() =>
        from.variant<{ account: Hex } | { script: Hex }>(
          () => ({ account: from.id32() }),
          () => ({ script: hex.encode(from.blob()) }),
        ),
      ),
    })),
  }));
}
