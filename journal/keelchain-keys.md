# Keys for payments on Keelchain

**The problem.** [Quay keeps the keys](payment-keys.md) of transfers and withdrawals. For `pay` and `deposit` a wallet's file was the only record, so a wallet restored from its words paid them again ([U4](bugs/U4-restored-wallet-pays-an-id-again.md), [U26](bugs/U26-no-storage-pays-twice.md)).
A second try needs two things. It must find a first that Keelchain has, and it must conflict with a first that Keelchain has dropped and some miner has kept.

## Finding the first try

| Option | Result |
| --- | --- |
| Close the key on Quay first | A first depositor has no balance there, and `pay` would stop while Quay is down. |
| An `OP_RETURN` | Nodes can't be asked for one. Walking back from the wallet's coins takes a call for each payment ever made, and ends at one that left no change. |
| **A marker: an output that nobody can spend, at a script made from the key** | Chosen. One scan and one look at the mempool find it. |

- Anyone can pay a marker, so one counts only if its transaction spends the wallet's coin.
- A cancellation carries the marker too. Otherwise one copy would say "never made, use another id", and a restored copy would then pay the old id.
- It is P2WSH because change is always taproot. A saved transaction then shows its own marker, and no stored format had to change.

## Conflicting with a try that nobody shows

| Option | Result |
| --- | --- |
| Chain all keyed payments, each spending the last one's change | Any two tries then conflict or see each other. But raising the fee of one would evict all later ones, cancelling it would undo them, and a mempool takes 64. Dropped on paper. |
| A ticket output for each key, buried before the payment spends it | Safe, at an hour's wait and a second transaction for every payment. Dropped on paper. |
| **Every try spends the wallet's oldest free coin** | Chosen. Coins that arrive later can't change which that is. |

The marker is looked for again after the coins are chosen. A twin that sent in between is then seen, or has chosen the same coin.

## What it costs, and what it can't do

A keyed payment burns 330 units, has 43 more vbytes, often has one more input, and leaves an output in every node's UTXO set for good. It makes three or four more scans.

A try is exposed only if no record of it is left, Keelchain has dropped it, and the oldest free coin has changed too: a reorg undid that coin, or another unburied payment of the wallet took or freed one. That is [U27](bugs/U27-a-payee-paid-twice.md).
The ledgers' keys are separate, and a Keelchain key belongs to one wallet's coins, so a rotated hot key has its own.
