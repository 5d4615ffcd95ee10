// Following a deposit on Keelchain alone. A scan lists only what is unspent, so without this a
// refund would vanish from the page as soon as it was mined, if Quay were down.

import { type Bridge, type Payment, spendOf, type Wallet } from "@ferrybridge/client";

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

/** Null if it has been replaced, or was swept long ago. Quay may never list a late Refund, so that stays. */
async function withSpender(
  { keelchain, params }: Bridge,
  payment: Payment,
): Promise<Payment | null> {
  const { outpoint, spender: known } = payment;
  if (known?.is_refund && known.confirmations > params.refund_blocks) return payment;
  const [spend] = await keelchain.spenders([outpoint]);
  // A reorg between the look at the mempool and the scan hides a payment from both.
  if (!spend) return (await keelchain.unspent(outpoint)) ? payment : null;
  const spender = await spendOf(keelchain, spend.txid, outpoint);
  if (!spender.is_refund && spender.confirmations > params.refund_blocks) return null;
  return { ...payment, refundable: false, is_fee_too_low: false, spender };
}
