# Changing the roster

## The problem

Operators' keys are in the scripts of every lot and every deposit address. The first version could only eject: a roster was a subset
of the founders, wallets refused any other, and one set of scripts served for everybody's wallet and seeds. Letting operators in and
out raised four questions. Who may add a key? How do the coins follow? Who pays for that? When is a bond free?

## Who may add a key

If Quay could, 9 sequencers would seat a key of their own, and "even 12 can't take a lot while one honest operator is live" would be false.

| option | a dead or hostile operator | why, or why not |
| --- | --- | --- |
| Quay admits whoever pays a bond | blocks nothing | Breaks that row of the trust table. |
| Everyone consents | blocks every admission | Dead operators are the main reason to admit new ones. |
| Any one operator consents | blocks nothing | Keeps the table, since Quay and one operator can rob the vault already. But one cheat could seat a hundred more. |
| **More than two thirds consent** | 13 of 40 block nothing | Chosen. |

With the veto on, the table promises more, so admission asks more: those who did not consent must be too few to veto, counting
the ejected, since ejection is Quay's word. And k must consent, or fewer than k cheats could seat enough others to freeze the vault.

A consent names the key and the founders, and no roster. One that named a roster would be void whenever somebody was ejected while
27 people were being asked. It can't be replayed, because a key sits once at most. The price is that it can't be withdrawn.

Each roster's row holds the one change that made it. Wallets, signers and the audit replay those from the founders, with the
function that Quay uses. Replaying proves that operators agreed to every key, but not that a roster is the newest. A captured Quay
can show a wallet an old one, and with the discarded key of an operator that has left it is then "Quay with an operator".

## An id is one key

Rotation could have kept the id and changed the key. Then every use of an id would have needed a roster beside it: receipts,
seeds, pledges, a Claim's tag, the audit's scripts. Instead a rotation is a departure with an heir. The cost is that the old key's
receipts become coins on Quay, which cost a withdrawal's fee of 0.01% to bring out, and that there are two nodes for a while.

## Who pays for a roll

Signers refuse any Sweep whose lots hold less than its vault inputs. Without that rule a captured Quay could burn the vault in fees.

| option | why, or why not |
| --- | --- |
| Shrink the lots, and burn as many coins of some account on Quay | Keeps promise 1, but signers would have to take Quay's word for the burning. |
| Add old lots to users' Sweeps, as harbour outputs are | Users would pay, and one silent old signer would delay their deposits. |
| An operator's coin as an input | Its owner can double-spend or pin it at any time, and it needs a new kind of approval. |
| No fee, and a child on the anchor | Needs version 3 and an operator that keeps bumping. |
| **A small deposit, the fare** | Chosen. Its payer can't touch it until the timeout, and the change is minted. |

A roll is then an ordinary plan with more inputs. Storing graphs before signing, reorgs, rival plans and sharing seeds all came
with it, and the audit's reading of Keelchain needed no change: it already took a Sweep's fee to be what didn't reach the vault.

## A roll that is held back

A coordinator can keep a signed roll. Freezing its lots until a conflict is buried would let one sequencer freeze the vault piece by
piece. So the lots are held only while Quay counts on the plan, and after that the first spend to be buried stands. If the roll beats a released
claim, the claimant is paid on Quay, and the new lots back that. Its stake stays in the gate, which only it can spend and which our
operator doesn't collect. To make that rare, Quay sweeps the fare after 12 blocks, which voids the roll, and operators pass such lots over meanwhile.

Rolling also made two accepted limits dangerous, because they now reached the whole vault instead of one deposit:

- A captured Quay can hand over a snapshot with any roster in it, whose claimants are its own. Signers now replay the rosters from
  their own genesis file, and sign old lots away only if they guard the new ones or have themselves signed their departure.
- It can hold a signed Sweep until the mirrors have dropped its graphs, and then claim the lots with no veto possible. An operator now
  writes a roll's graphs to disk before it signs, and keeps them until a spend of one of the old lots is buried.

## When a bond is free

When the operator has no seed in any lot. We considered letting it prove that by spending its seed trees, which would also free it from
lots that can't be rolled. Quay would have had to follow every branch of its trees, so we did not build it. **One ejection makes all the
lots that the ejected operator signed unrollable, and a leaver then waits until they are taken.** That is the largest cost of this design, and
[operators save up](lots-that-never-roll.md) to shorten it.

## Refunds

A restored wallet with Quay down knows only the founders, and can't find an address of a later roster. That was true after an
ejection too, and no test had noticed. The network file could list the rosters, but the user who needs it has an old copy. So each roster's 64
bytes go on Keelchain, beside a payment that nobody can spend and so a scan always finds. They need no signature: a false signpost
leads to an empty address. Anyone can add false ones, so [posting has a price](signposts.md).

## What the tests found

The simulation draws up to four joins, departures and rotations among its usual faults and cheats. In the first 200 seeds, 1,176 lots
were rolled, 15 of them by a plan that Quay had given up. Four things were wrong.

| found by | what was wrong | now |
| --- | --- | --- |
| 3 of those seeds | A reorg took a deposit whose Sweep was signed. Such a plan never ends, so its lots held every leaver's bond for ever. | A planned lot counts only until its deposits time out. If it is mined later, the leaver could claim it falsely with only its stake at risk, and the Challenge kills that as any other. |
| seed 350 | With the veto on, a rescue needs nearly all of an address's operators. One departure stranded every deposit on its way in. | Leavers sign those Sweeps, and stay for `refund_blocks`. |
| seed 350's trace | A newcomer's seed trees were looked up among the founders' scripts, so it registered them again in every round. | The newest roster's scripts are used. |
| an older test of small lots | Gathering took away the only lots that a poor operator could claim. Reading why showed that rolls which kept failing would have kept their lots from everyone. | A poor operator pays for no gathering, and a failed roll's lots rest for 24 blocks. |

A wrong guess: when one of the ledger's tests went from 2 s to 160 s, rolls were suspected of scanning every lot in every block. A profile showed only
signing. The test's own helper had begun to sign a Sweep once for each of its 500 deposits.

After those fixes 2,000 seeds passed, with 1,689 joins, 919 rotations and 10,414 lots rolled.

`cluster_membership` does all three under load with real processes, and passed until a sequencer's replacement was added to it. That found two
more, which neither feature's own tests could. A sequencer refused to start once an operator had joined, for want of a configured address. And a
Sweep with deposits of two rosters that had the same operators was signed twice under one key, and could not be put together: 5 deposits ended in refunds.

With 4 operators, 4 sequencers and 10 crossings a block on a busy machine, the slowest of 413 withdrawals then took 2 blocks. The median of 298 deposits
took 7, and the slowest 15 (one run). A change of operators has not been run at 40 operators and 4,000 lots.
