# Migrating by rescue

## The problem

A migration spent its lots by their key path, so any of 40 signers could refuse it, at no cost. Four open bugs had that one cause: a newcomer was shut out ([K3](bugs/K3-newcomer-and-older-lots.md)), a vetoed lot got no new
Escape ([H4](bugs/H4-lots-with-no-escape.md)), tiny lots were never gathered ([N120](bugs/N120-tiny-lots-cost-operators.md)), and an old seal stayed in use ([K62](bugs/K62-keys-in-outputs.md)).

With the veto off, every lot already has a leaf for the seal and each one operator: [the Redeem's](redeem.md). Using it gives no key a new power, and works on the lots that release bb0feab3 made.

## When to use the leaf

| option | why, or why not |
| --- | --- |
| Always | One path fewer with the veto off. But an input is about 400 vbytes for 58, and it needs the old seal, which the key path doesn't. After three replacements and a lost key, only the key path still works. |
| After the key path has failed for a day | It needs a clock for each lot. A fork or a captured Quay just waits the day. |
| **Whenever the coordinator lacks one of the signers** | Chosen. It is how deposits are rescued, so it needs no new call, round or row. |

## Who signs

The txid doesn't depend on the signer, so a coordinator could ask all 40 and take the first answer. That puts the seal a round later, since its sighash names the leaf.
It also gains nothing: every sitting operator can already spoil a plan by refusing its graph, at the price of an accusation. So the plan names one operator, the least accused of the lot's roster.
An exiting key counts, since after a rotation it may be the only honest one. For that it now stays for every lot of its rosters, and not only those that it signed.

## Three more ways to refuse

The leaf alone would have cured nothing.

- **The cooldown.** A failed migration rested its lots for 24 blocks, and a first suspension lasts 2. One cheat could spoil every attempt. A migration that loses a signer is now planned again in the same Quay block.
  One that fails with nobody to blame still rests. `scripts/bugs/rest-after-a-refusal` plants the old rule, and the simulation finds it.
- **Stake outputs.** A migration waited until every operator had them. With the veto off it now waits only for Quay's, and whoever has none redeems. Lacking one no longer makes a lot due either, or cheats could take turns to keep the vault moving.
- **The fee.** 64 rescued lots cost more than an operator's deposit holds. A plan now takes as many lots as its fee pays for.

## What it gives cheating sequencers

Nobody can tell 39 operators that refuse from 39 that were shut out. Any rule that lets the old signers object lets a cheat object. So sequencers can now choose who signs an old lot, as they always could for a new one.

| who cheats | what they gain | what stops the rest |
| --- | --- | --- |
| 39 operators and 3 sequencers | New lots that the honest operator didn't sign | Nine substitutes guard the key path, Quay verifies the graphs, and the honest operator keeps its Redeem and its Veto. |
| 4 or 5 sequencers | The same, by suspending it | The same. |
| 6 to 8, with any operator on their side of a fork | **They move lots to that side** | Its honest sequencers seal only what its rules approve, and stop at the other side's first Payout. The search's forked games check the vault against both sides. |
| 9, with no operator | **One honest operator may hold the only Vetoes** | See below. |
| 9 and an operator | Nothing: they had the leaf already | |

Against the nine we built three things.

- The rescuer signs only a plan that is in the state that it has checked. Asking merely whether it has a breach would race with a snapshot that arrives just before the call.
- It now checks ejections against Keelchain with the veto off too. Otherwise Quay could eject the other 39 for Claims that nobody made, and they would be in none of the new lots' leaves.
- An operator now notices a lot's buried spend that Quay leaves out. Before, nothing checked for facts that were missing, so those left out could be shown a quiet fork in which the lots never moved.

So each other operator either has the graphs or has an alarm, two weeks before an Escape can mature. What is left is in [the map of the trust tests](trust-tests.md#a-rescue-of-lots).

[An independent review](runs/review-of-migration.md) found a way past each of the three, now closed, and that the recovery leaves let a fork take what it has migrated.

We did not have the rescuer send the graphs to the others first. It can't wait for their answers, or a cheat could refuse again. And a graph means something only with its side's lot numbers, rosters and stake trees,
which on a fork collide with those that the receiver's mirror holds and must never replace. A Veto that needed no graph would be the real cure.

## Lots of an earlier release

They lack the newer graph, but nobody waits for them. At the usual pace, 7 lots a block, their 8 graphs would be about 1,000 signatures a block beside the peak's 700 (derived).
So they move only while no other migration is open. One is open for 7 blocks and its fee takes about 2, which is 110 signatures a block, and 36 days of 10-minute blocks for 4,000 lots that nobody claims meanwhile.

## What could not be deleted

We hoped to delete stuck lots, their turns and most exit blockers. With the veto on there is no leaf, and they are all that such a bridge has. With it off, a missing signer no longer makes a lot stuck,
but a migration that keeps running out of time still does. An exiting key's bond must stay while it has a Claim on any lot, and the key itself while it may be the only honest rescuer.

## Wrong guesses

**Every change of the roster should move the vault.** An ejection had always made lots due, but their ejected signer made that moot. With the leaf, one false Claim moved every lot, at seven times the bytes, and in the middle of a storm.
Three of the simulation's tests showed it, as false Claims that never met their Challenge because the lot had gone. An ejection alone now makes nothing due.

**The search for due lots could start afresh after each plan.** It had, but in the test of 4,000 lots few could move. Once all could, one Quay block looked at 32,754. The list is now made once a block.
