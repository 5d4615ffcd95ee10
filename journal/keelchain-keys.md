# Keys for payments on Keelchain

**Payments on Keelchain take no key.** Release 2212981f had keys for them, and [the last section](#taking-the-keys-off) says why they went. The sections before it describe that release.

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
| **Every try spends the wallet's oldest free coin** | Chosen. Coins that arrive later can't change which that is, but a reorg or another unburied payment can. |
| The same, but that coin must be buried, as must whatever spent an older one | Safe, at one keyed payment an hour. |
| A ticket output for each key, buried before the payment spends it | Safe, at an hour's wait and a second transaction for every payment. |
| Chain payments in the mempool, each spending the last one's change | Raising the fee of one would evict all later ones, whose payers were told that they were made. No payment of ours spent unmined change, so `bump` and `cancel` had never met that. |
| The oldest coin, and any unburied change | A reorg can put that change behind a stranger's coin. Once both are buried, a second try takes only the stranger's. |
| Every try spends all of the wallet's coins, and one of them is buried or is change from one that is | Safe. It was built, and [undone for five faults that it caused](bugs/U27-a-payee-paid-twice.md#a-whole-cure-built-and-undone). |

**Why the last is safe.** Take the buried coin that the first try descends from. No reorg hides it, so a second try finds it unspent or spent. If it is unspent, the second try spends it too. If it is spent, then the spender is buried, or the second try spends its change, or the second try waits.
A spender that is no ancestor of the first try then excludes it. One that is leads to the next coin down the same line, and in the end to the first try itself, whose marker is seen.

**Why every whole cure waits.** A copy with no record sees the same Keelchain whether or not a dropped try exists, so every first try must be safe beforehand. One from unburied coins alone can't be: a reorg may swap them all for others, and bring them back later.

The marker is looked for again after the coins are chosen. A twin that sent in between is then seen, or has chosen the same coin.

## One verdict

An independent test found [nine faults](bugs/TN1-a-version-from-another-copy.md) in what the wallets said of a payment, each in a special case. All had one cause: a wallet judged by what it had signed, and several functions each judged for themselves.
Each language now has one function that asks Keelchain what became of a payment: `Versions::standing`, and `Standing.madeBy`. A transaction makes the payment if it has the same key or none, and pays the payee as much. It may pay less only from the same coins and with no change, since the fee then came out of the amount.

## What it costs, and what it can't do

A keyed payment burns 330 units, has 43 more vbytes, often has one more input, and leaves an output in every node's UTXO set for good. It makes three or four more scans.

A try is exposed only if no record of it is left, Keelchain has dropped it, and the oldest free coin has changed too: a reorg undid that coin, or another unburied payment of the wallet took or freed one. That was [U27](bugs/U27-a-payee-paid-twice.md).
The ledgers' keys are separate, and a Keelchain key belongs to one wallet's coins, so a rotated hot key has its own.

## Taking the keys off

The promise was that a key is paid once from any copy of the wallet. [U27](bugs/U27-a-payee-paid-twice.md) broke it under default settings, and a program that believes the promise repeats its call with no further check.

| Option | Result |
| --- | --- |
| Bind each key to one buried outpoint in a row on Quay, and have every try spend that | Safe on paper. Each payment needs a buried coin of its own, a balance on Quay and a running Quay. A first depositor has none of those, and anyone who has them can make a keyed withdrawal. It adds a request and a table to Quay's rules. Not built. |
| Keep `--id`, recorded only in the wallet's file | That is [U4](bugs/U4-restored-wallet-pays-an-id-again.md) again, and programs that rely on the old promise would pay twice with no sign. |
| Keep keys for deposits only, where a repeat costs only fees | It keeps all of the code, for a promise with an exception. |
| **Refuse a key on `pay` and `deposit`** | Chosen. A program that relied on one stops before it pays. `withdraw` with a key pays a Keelchain address once, on Quay's guarantee. |
| Also let `pay` spend only buried coins | It would let every dropped payment be cancelled, at an hour's wait for every coin received. Not built: without it the wallet still makes no second payment unless its user accepts the risk. |

A payment that had a key is now 43 vbytes and 330 units cheaper, needs no extra input, and leaves nothing in the UTXO set.

**What stays of markers.** Files and storage of 2212981f may hold marked payments that are not buried, and another copy may have paid the same key. So both wallets still read a marker: they leave it out of what is paid, keep it in a version with a higher fee, and look for it before sending such a payment again.
On the command line, an `--id` that the file already has still finishes or reports its payment, so a script that is resumed across the upgrade pays nothing twice. A cancellation has no marker, since no later try needs the key closed.

**A wrong guess** was that an old marker could be treated as one more payee, with no code for it. An old cancellation would then have counted as another payment, and a payment of all the coins could not have had its fee raised.

**Members' commands** have the same limit as `pay`. `ferryd operator send`, `operator withdraw` and `lender send` keep their note in the data folder, and `ceremony found` and `top-up` in the deed. None takes a name, so after the loss of that file a second run is a second order, as it is in any Bitcoin wallet.
