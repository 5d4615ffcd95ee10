// Checking what a node says of a crossing, by working it out again from the rows that it proved.

import { accountOf } from "./accounts.ts";
import { isWhole } from "./answers.ts";
import { demand } from "./errors.ts";
import type { Payment } from "./keelchain/refunds.ts";
import { addressOf } from "./keelchain/scripts.ts";
import * as rows from "./quay/rows.ts";
import type { Deposit, DepositState, Hex, Public, Withdrawal, WithdrawalState } from "./types.ts";

export function tipOf(proven: rows.Rows): number {
  const tip = proven.get(rows.keelchainHeight);
  demand(tip !== null, "this Quay has no bridge");
  return tip;
}

function agree<T extends object>(told: T, derived: T): T {
  for (const field of Object.keys(derived) as (keyof T & string)[]) {
    const [said, shown] = [told[field], derived[field]];
    demand(said === shown, `the node gives ${field} as ${said}, and its proof shows ${shown}`);
  }
  return derived;
}

/**
 * `swept` and `refunding` are told apart on the node's word, and so are `swept` and `diverted`, and
 * `signing` and `held`. So are `signing` and `expiring` near the timeout,
 * since a deposit with a signed Sweep is planned for longer. None of them is final.
 */
export function checkDeposit(told: Deposit, proven: rows.Rows, published: Public): Deposit {
  const { params } = published.settings;
  // Under a second spelling, one deposit could be passed off as two.
  demand(/^[0-9a-f]{64}:(0|[1-9]\d*)$/.test(told.outpoint), "an outpoint is misspelt");
  const [row, tip] = [proven.get(rows.deposit(told.outpoint)), tipOf(proven)];
  demand(row, `there is no deposit ${told.outpoint}`);
  const { status, mined } = row;
  const spender = proven.get(rows.depositSpender(told.outpoint));
  const progress = (): [DepositState, number] => {
    if ("at" in status) return [status.is, status.at];
    if (spender) {
      const isEarly = mined !== null && spender.height < mined + params.refund_blocks;
      const unless = isEarly ? "diverted" : "refunding";
      return [told.state === unless ? unless : "swept", spender.height];
    }
    if (mined === null) return ["reorged", tip];
    const due = mined + params.refund_blocks - 1;
    const after = (spare: number) => mined + Math.max(0, params.refund_blocks - spare) + 1;
    const [unsigned, signed] = [after(2 * params.burial_blocks), after(2)];
    const waiting = told.state === "held" ? "held" : "signing";
    const tooLate = told.state === waiting || told.updated_height === signed ? signed : unsigned;
    if (tip >= due) return ["refundable", due];
    if (status.is === "unsweepable") return ["unsweepable", mined];
    return tip >= tooLate ? ["expiring", tooLate] : [waiting, mined];
  };
  const [state, updated_height] = progress();
  const ending = "at" in status ? status : null;
  return agree(told, {
    outpoint: String(told.outpoint),
    account: accountOf(row.terms.accountKey, published.network),
    value: row.value,
    state,
    reason: String(told.reason),
    updated_height,
    mined_height: mined,
    refund_height: mined === null ? null : mined + params.refund_blocks - 1,
    txid: (ending ?? spender)?.txid ?? null,
    confirmations: ending ? params.burial_blocks : spender ? tip - spender.height + 1 : 0,
    minted: ending?.amount ?? null,
    refund_key: row.terms.refundKey,
    fast: row.fast,
    fee_cap_percent: row.terms.feeCapPercent,
    advanced: row.advance?.paid ?? null,
    advanced_height: row.advance?.at ?? null,
  });
}

/** A deposit that has timed out and that Quay doesn't have, on Keelchain's word. */
export function forgottenDeposit(payment: Payment, account: string, burialBlocks: number): Deposit {
  const { outpoint, value, mined_height, refund_height, spender } = payment;
  const confirmations = Math.min(spender?.confirmations ?? 0, burialBlocks);
  const state =
    confirmations === 0 ? "refundable" : confirmations < burialBlocks ? "refunding" : "refunded";
  return {
    ...{ outpoint, account, value, state, mined_height, refund_height, confirmations },
    reason: "Quay has no record of it, so this is what Keelchain shows",
    updated_height: refund_height!,
    txid: confirmations === 0 ? null : spender!.txid,
    ...{ minted: null, fast: false, advanced: null, advanced_height: null },
  };
}

export function checkWithdrawal(
  told: Withdrawal,
  proven: rows.Rows,
  published: Public,
): Withdrawal {
  const { params } = published.settings;
  demand(isWhole(told.id), "an id is no whole number");
  const [row, tip] = [proven.get(rows.withdrawal(told.id)), tipOf(proven)];
  demand(row, `there is no withdrawal ${told.id}`);
  const { status } = row;
  const due = row.requested + params.reclaim_blocks;
  let [batch, payout] = [null as { made: number } | null, status.is === "paid" ? status.by : null];
  if (status.is === "batched") {
    const found = proven.get(rows.batch(status.batch));
    const pays = found?.mined && proven.get(rows.attemptPays(status.batch, found.mined.txid));
    const parts = proven.get(rows.minedParts(status.batch));
    const part = parts?.find(({ withdrawals }) => withdrawals.includes(told.id));
    [batch, payout] = [found, part?.by ?? (pays ? found.mined : null)];
  }
  const progress = (): [WithdrawalState, number] => {
    if (status.is === "paid") return ["paid", status.by.height + params.burial_blocks - 1];
    if (status.is === "reclaimed") return ["reclaimed", status.at];
    if (payout) return ["mined", payout.height];
    if (row.reclaim) return ["reclaiming", tip];
    if (tip >= due) return ["reclaimable", due];
    return batch ? ["batched", batch.made] : ["queued", row.requested];
  };
  const [state, updated_height] = progress();
  return agree(told, {
    id: told.id,
    account: accountOf(row.account, published.network),
    address: addressOf(row.script),
    amount: row.amount,
    fee: row.fee,
    parts_after: row.partsAfter,
    state,
    reason: String(told.reason),
    updated_height,
    requested_height: row.requested,
    reclaim_height: due,
    reclaim_form: row.reclaim,
    txid: payout?.txid ?? null,
    confirmations: payout ? Math.min(tip - payout.height + 1, params.burial_blocks) : 0,
  });
}

/** Deposits are listed by block and then by outpoint, so pages that only descend repeat none. */
export function checkNoneRepeated(
  page: { items: Deposit[]; next_cursor: string | null },
  cursor?: string | null,
): void {
  const listed = page.items.map((it) => `${it.mined_height ?? 2 ** 32 - 1}-${it.outpoint}`);
  const places = [...listed, ...(page.next_cursor === null ? [] : [page.next_cursor])].map(placeOf);
  const isInOrder = (place: string, nth: number) =>
    nth > 0 ? place < places[nth - 1]! : !cursor || place <= placeOf(cursor);
  demand(places.every(isInOrder), "the page repeats a deposit, or is out of order");
}

/** Text that sorts as a deposit's cursor does. An id is shown backwards, and sorts forwards. */
function placeOf(cursor: string): string {
  const [, mined, id, vout] = /^(\d{1,10})-([0-9a-f]{64}):(\d{1,10})$/.exec(cursor) ?? [];
  demand(mined && id && vout, "a cursor is misspelt");
  return mined.padStart(10, "0") + id.match(/../g)!.reverse().join("") + vout.padStart(10, "0");
}

/**
 * Each withdrawal in the state names the one before it there, so a page that leaves one out shows it.
 * Those from the archive come in between. Returns the next one in the state after this page.
 */
export function checkNoneLeftOut(
  page: { items: Withdrawal[]; next_cursor: string | null },
  proven: rows.Rows,
  asked: { key: Hex; cursor?: string | null },
): number | null {
  const earlier = (id: number) => proven.get(rows.withdrawal(id))!.earlier;
  const isOwn = (id: number) => proven.get(rows.withdrawal(id))!.account === asked.key;
  let most = asked.cursor ? Number(asked.cursor) : Number.MAX_SAFE_INTEGER;
  const above = proven.withdrawalsInState().filter((id) => id >= most && isOwn(id));
  let next = above.length > 0 ? Math.min(...above) : proven.get(rows.newestWithdrawal(asked.key));
  if (above.length > 0 && next! > most) next = earlier(next!);
  for (const { id } of page.items) {
    demand(id <= most, "the page is out of order");
    demand(id >= (next ?? 0), `the page skips withdrawal ${next}`);
    [most, next] = [id - 1, id === next ? earlier(id) : next];
  }
  const rest = page.next_cursor === null ? -1 : Number(page.next_cursor);
  demand(rest >= (next ?? -1), `the page skips withdrawal ${next}`);
  demand(rest <= most, "the next page would repeat this one");
  return next;
}
