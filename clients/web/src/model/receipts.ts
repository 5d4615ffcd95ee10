// Coins that the wallet has received on Keelchain. A scan lists only what is unspent, so this browser
// remembers the newest transactions that it has seen paying the wallet.

import type { Bridge, Wallet } from "@ferrybridge/client";

const REMEMBERED_MAX = 20;

const hexOf = (bytes: Uint8Array) =>
  Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");

export interface Receipt {
  txid: string;
  /** What the transaction pays the wallet, in all its outputs. */
  value: number;
  height: number;
  /** Whether the wallet itself sent the transaction, so that this is change. */
  isOwn: boolean;
}

/** The newest mined payments from others, newest first. */
export async function followReceipts(bridge: Bridge, wallet: Wallet): Promise<Receipt[]> {
  const [{ storage, network, params }, { address }] = [bridge, wallet.keys];
  const key = `ferrybridge/${network.id}/receipts/${address}`;
  const known: Receipt[] = JSON.parse(storage.getItem(key) ?? "[]");
  const { height: tip, unspents } = await wallet.addresses.scan();
  const heights = new Map([...known, ...unspents].map(({ txid, height }) => [txid, height ?? tip]));
  const newest = [...heights].sort((one, other) => other[1] - one[1]).slice(0, REMEMBERED_MAX);
  const receipts = [];
  for (const [txid, height] of newest) {
    const earlier = known.find((receipt) => receipt.txid === txid);
    const isSure =
      unspents.some((coin) => coin.txid === txid) || tip - height >= params.burial_blocks;
    const receipt =
      earlier && isSure
        ? { ...earlier, height }
        : await read(bridge, wallet, txid, tip).catch(() => earlier);
    if (receipt) receipts.push(receipt);
  }
  storage.setItem(key, JSON.stringify(receipts));
  return receipts.filter((receipt) => !receipt.isOwn);
}

/** Null if a reorg has taken the transaction out of the chain. */
async function read({ keelchain }: Bridge, { addresses }: Wallet, txid: string, tip: number) {
  const isWallets = (output?: { script: Uint8Array }) =>
    output !== undefined && addresses.has(output.script);
  const found = await keelchain.transaction(txid).catch((error) => {
    if (!/No such mempool or blockchain/.test(error.message)) throw error;
  });
  if (!found?.confirmations) return null;
  const first = found.inputs[0]!;
  // A coinbase has no parent, and a relay passes on none that is very large.
  const parent = await keelchain.transaction(hexOf(first.txid)).catch(() => null);
  const isOwn = isWallets(parent?.outputs[first.index]);
  const value = found.outputs
    .filter(isWallets)
    .reduce((sum, { amount }) => sum + Number(amount), 0);
  return { txid, value, height: tip - found.confirmations + 1, isOwn };
}
