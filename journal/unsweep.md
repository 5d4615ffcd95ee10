# The Unsweep

## The problem

Once a plan's graphs are stored, its Sweep may have been signed. Only another spend of a deposit rules it out, and there may never be one: a reorg took the deposit
([H7](bugs/H7-vanished-sweep-blocks-replacement.md), [K9](bugs/K9-double-spend-holds-stakes.md)), or only cheats can sweep its address ([M4](bugs/M4-old-address-blocks-replacement.md)).
The plan then held its stake outputs and its seal for good. [Simply forgetting it](unfinished-claims.md#a-sweep) could cost a depositor its coins.

## The design

A Sweep that spends only deposits is *due* by a Keelchain height, 6 to 7 days after its plan. Mined by then, it is minted for. Otherwise it never is. Once the next block is buried, Quay discards
the plan and approves its Unsweeps, one for every 8 lots. Each spends those lots by the [Redeem's path](redeem.md), and pays the deposits' own addresses. An operator of the plan's roster signs it,
gathers the seal and has Quay store both. Until then the seal counts as in use. If the Sweep is ever buried, operators send what Quay stored, and its outputs are ordinary deposits.

All rests on one rule: **no transaction is both minted for and unswept**, on any fork of Quay.

- **The deadline follows from the txid.** The Sweep's lock time holds its day. If it followed from when Quay made the plan, two sides of a fork could plan the same transaction on different days, and one mint what the other returns.
- **The txid shows whether it spends coins of the vault**, by a bit of its nSequence. Those Sweeps have no deadline. Otherwise a captured Quay could show an operator a migration's inputs as deposits.
- **The txid commits to the deposits' addresses and amounts**, by a hash in an `OP_RETURN`. Otherwise a fork could name its own addresses for the same transaction ([N122](bugs/N122-unsweep-of-a-vanished-deposit.md)).
- **An operator asks its own Keelchain node** whether the Sweep was mined in time. Its checks of Quay's facts catch a false spend, but not one that was left out. They now check an old spend's height as well as its txid.

## Under each row of the trust table

| who cheats | what the Unsweep gives them |
| --- | --- |
| Operators, coordinators and depositors | They can choose between a mint and a return to the same address. A late Sweep's lots have no row, so Quay seals no Take, Redeem or Escape of them. |
| The same, with sealed Takes off or the veto on | Nothing: no Sweep has a deadline there ([N78](bugs/N78-no-unsweep-under-other-settings.md)). |
| A depositor, against a lender | Quay allows no advance within two days of a deadline of the deposit's, or after it. One that was made earlier is lost only if the deposit goes unswept past its timeout, as with a Refund. |
| 4 sequencers | They stop the signing, as they stop the replacement that waits for it. |
| 6 to 8, with operators | Each side's honest sequencers read the same deadline from the txid, and the same height from Keelchain. |
| 9, with no operator | An operator signs only from its checked state, outside quarantine, and only if Keelchain shows that the Sweep missed its deadline. No honest operator takes a mint for such a Sweep, so no lot of the vault is at stake. |
| 9 and an operator | They could spend a lot by this path already. |

One thing is open to 9 sequencers alone (reasoned): an operator with an empty disk believes a snapshot that says a Sweep was mined late, as it believes [the rest](bugs/K45-empty-disk-trusts.md).

## What it costs

- A depositor whose Sweep is withheld for a week, and who takes no Refund in the four days or more that it has, may get its coins back in place of a mint. That costs both transactions' fees. The Unsweep pays
  10 times the normal rate and can't be bumped, so it waits while fees are higher. It takes at most half of an output, and leaves out one of under 660 units.
- **Those coins then need an operator**, to sign and to send. If none of the plan's roster ever runs again they are stuck, where before they were minted and could leave by an Escape.
  A key that leaves or rotates stays until it is signed ([N79](bugs/N79-nobody-left-to-unsweep.md)).
- Every Sweep of deposits is 43 vbytes larger.
- Quay shows such a deposit as refunded, by the Sweep, and the Unsweep's output as a new deposit.
- Each Sweep that is never mined leaves its Unsweeps, about a kilobyte a lot, and its deposits' rows in the state for good.
- No scenario or seed runs for a week of blocks, so it has been played only in memory: by the `unsweeps::` tests of the operator, the audit and the simulation.
