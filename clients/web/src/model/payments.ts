// Following a deposit on Keelchain alone. A scan lists only what is unspent, so without this a
// refund would vanish from the page as soon as it was mined, if Quay were down.

import type { Bridge, Payment, Wallet } from "@ferrybridge/client";

const REMEMBERED_MAX = 50;

/** The wallet's unspent deposits, and those seen earlier that Quay hasn't `settled`. */
export async function followPayments(
  bridge: Bridge,
  wallet: Wallet,
  settled: Set<string>,
): Promise<Payment[]> {
  const key = `ferrybridge/${bridge.network.id}/payments/${wallet.keys.accountKey}`;
  const unspent = await wallet.payments();
  const known: Payment[] = JSON.parse(bridge.storage.getItem(key) ?? "[]");
  const gone = known.filter(
    ({ outpoint }) => !settled.has(outpoint) && !unspent.some((it) => it.outpoint === outpoint),
  );
  const spent = await Promise.all(gone.map((payment) => withSpender(bridge, payment)));
  const all = [...unspent, ...spent.filter((payment) => payment !== null)];
  bridge.storage.setItem(key, JSON.stringify(all.slice(0, REMEMBERED_MAX)));
  return all;
}

/** Null if it has been replaced, or was spent long ago. */
async function withSpender(
  { keelchain, params }: Bridge,
  payment: Payment,
): Promise<Payment | null> {
  const [paid, vout] = payment.outpoint.split(":");
  const asked = [[{ txid: paid, vout: Number(vout) }]];
  const [spend] = await keelchain.call<{ spendingtxid?: string }[]>("gettxspendingprevout", asked);
  const txid = spend?.spendingtxid;
  // A reorg between the look at the mempool and the scan hides a payment from both.
  if (!txid) return (await keelchain.call("gettxout", [paid, Number(vout), true])) ? payment : null;
  type Found = { vin: { sequence: number }[]; confirmations?: number };
  const { vin, confirmations = 0 } = await keelchain.call<Found>("getrawtransaction", [txid, 1]);
  if (confirmations > params.refund_blocks) return null;
  // Of the ways to spend a deposit, only the Refund has a timelock.
  const is_refund = vin.some((input) => input.sequence === params.refund_blocks);
  return { ...payment, refundable: false, spender: { txid, is_refund, confirmations } };
}
