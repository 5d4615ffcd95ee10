# Refounding

## The problem

A fork by six, a reorg that undid a mint, and four lost keys each froze the whole vault. The scripts had ways out, but no command used them, and nothing said who was owed what.

## Move first, and close the books afterwards

| where the old lots go | for | against |
| --- | --- | --- |
| Into new lots, by the new Quay's migrations, with balances frozen until they arrive | The vault is never under a seal alone | The new Quay must hold the old rosters, call keys that aren't its members, follow old Takes that win a race, and thaw balances in parts. All of that is consensus code that runs once in a bridge's life. |
| Into deposits of the new bridge, for an account that a rule shares out | The same | A deposit needs a refund key, and whoever holds it gets the vault if Sweeps stall for two days. With none, such a stall strands it. |
| Straight into lots, whose graphs are signed in the ceremony | No new rule | Stake trees and two rounds of MuSig2 for every lot, by files, with nonces on 40 disks. |
| **Into escape outputs of the new bridge, before its genesis** | No new rule. The shortfall is exact, since the cut-off follows every race. | 9 new sequencers can take what has not been swept into lots yet. |

With the veto off those nine could rob the vault with any one operator, and the members have just chosen them. With it on they couldn't, so that is refused.

Every move takes a script path, so each member signs once, alone. Each lot has its own transaction, so that a sealed Take which wins spoils no other. The genesis depends on what Keelchain shows, and not on the signed moves, so fees can be raised by signing again.
The state is fetched, stored and checked by the upgrade's code.

We expected to teach the vetoer to spare a deed's lots. A deed names them all, so stopping the old node does the same.

## The books

All gains are entered first: every open withdrawal goes back to its account, and every released lot back to its operator. Then whatever Keelchain shows as paid is charged. So one path serves a Payout that was mined after the halt, one of another side, and a rival that won after a reorg.

- **Payments are found by following the batons**, and coins by following scripts. No state can hide a payment or invent a coin.
- **An operator gets only what its users could be charged.** The first design gave it the Payout's stated credit, and put a double spend in the shortfall. Then 8 sequencers and an operator could fork four ways, front their own balance on each, and be paid by everyone else.
  The rest is now owed last, after bonds. An honest operator that fronts a double spend bears it, as it did before.
- **A forfeit may be another side's Release.** The kept side sees receipts spent by a transaction that it never approved. Charging the lot as well took it from the operator twice.
  [An independent review](runs/review-of-recovery.md) led to three more corrections: [N817](bugs/N817-another-sides-own-lot.md), [N818](bugs/N818-a-claim-on-the-other-side.md) and [N875](bugs/N875-a-double-spend-before-the-lot.md).
- **A Take is known by its connector.** Its outputs are its claimant's choice, so they could name another operator's wallet, or an old roster's lot script, to pass for a migration.
  A Redeem is known by its receipt, since its operator chooses its fee ([N810](bugs/N810-a-dear-redeem-after-the-halt.md)).
- **Unmined Payouts must die.** Quay stores their operators' signatures, so anyone with the seal could send one after the cut-off. Without the seal no baton can be spent, so each operator spends a funding coin.
- **A Sweep that no state has is read from Keelchain** (`strays.rs`). A state watches each lot that it has minted for until that lot's spend is buried, so a standing lot that it doesn't watch was never minted for. The Sweep's inputs name their addresses, and each deposit pays an equal part of what didn't reach the vault.
  Only scripts that guard lots today count, or cheats could pay an old roster's, be minted, and take the coins back. The deed lists such lots, since a scan of unspent outputs can't be repeated at the cut-off.
- **The deed carries what a reorg undid.** Each transaction proves itself by its id in `settled`. An undone migration's old lots are in no state, and are found only so.

## What is left

- **The veto on.** Its lots have only a key path, which takes MuSig2 among all signers. The same rounds would serve bb0feab3's lots without the seal, and spare most recoveries their four weeks.
- **Lost operators and a lost seal together.** See [N601](bugs/N601-fork-and-27-operators.md).
- **Crossings that have left the state**: [N750](bugs/N750-refounding-forgets-the-archive.md).
- **An old Sweep that is mined after the cut-off** takes its deposits into lots that no bridge counts, so `move` waits for a Refund of each, unless those deposits fit in `--abandon`. The first design only warned, and one cheating coordinator could have frozen 500 deposits.
- **A side whose state nobody gives** keeps the lots that it migrated to rosters of its own. They are in the shortfall.
- **Size.** It has run only with a few lots. `move` follows every lot at every block, with about five calls each, and 4,000 escape outputs need 500 Sweeps.
