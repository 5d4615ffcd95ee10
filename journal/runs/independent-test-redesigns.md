# An independent test of the redesigns, on real processes

A tester who wrote none of the code read it for ordinary triggers, and tried those on `ac41d7b0`, built with `--release`. It found two bugs, both now fixed. No user was paid twice or never, and no operator was repaid twice.

Each bridge was founded by the ceremony, and each node had a disk of its own that could lose its power. Each run was made once. Other work kept the machine's cores saturated throughout, so nothing here is a measure of speed.

## Findings

- [MX2](../bugs/MX2-no-checkpoint-on-an-idle-bridge.md): after every sequencer of an idle bridge had moved to an empty disk, one at a time, a light operator could not become full. With the full ones dead it paid, and was never repaid. That is within the first trust row.
- [MX1](../bugs/MX1-retired-seats-block-the-deposit-keys.md): after an admission that needed retirements, no dealing could be accepted, so every deposit was rescued.

Both came from reading the code, and both lie where two designs meet. The loaded runs found neither.

## Loaded runs

Clients that share no code with the project made about 2 deposits, 4 withdrawals and 10 transfers a block, with invoices, locks, payments to many, policies and the wallet service. A checker held their record against Keelchain's blocks, and every balance and every operator's credit had to match to the unit.

| seed | sequencers, operators | faults | result |
| --- | --- | --- | --- |
| 6901 | 4, 7 | All operators but a light one died. | It paid all, became full, and was repaid. |
| 6902 | 4, 9 | The same, six times. The survivor, light or full, then came back with an empty or old disk, a damaged log, no checkpoints or no trust record. Then whoever was full died, three times in a row, with reorgs. | It became full each time. All 1,585 withdrawals were paid or cancelled, and none was late. |
| 6903 | 4, 10 | Full lots, with eight claimants. Every sequencer lost its disk in turn, three times, each before a lone operator had to step in. A power cut with old disks, and reorgs as leaders died. | The same. 15 withdrawals were late because reorgs left no block standing ([K17](../bugs/K17-no-block-survives.md)). Of 199 repayments 2 were Redeems. |
| 6906 | 4, 6 | An upgrade from 0.3.0 under load. Crashes and restores of PostgreSQL, a new sequencer and a new operator, a leaver, and a deep reorg. | Nothing was lost or late. |

In the first three, all 1,587 swept deposits took the key path, whichever operators were dead. Of 351 claims 258 were taken 6 blocks after the Claim, and none whose operator was up took over 14.
Two more upgrades, on seeds 6904 and 6905, were given up for faults in the tester's own scripts.

## Experiments

| design | what was tried | result |
| --- | --- | --- |
| Prompt Takes | A light claimant lost its disk as its Release was approved. It was away past the timelock, and came back alone with an empty disk. Its Take was reorged away while it was down. | It was repaid once each time, and got every stake back. |
| Rotation | A light operator with credit rotated its key while the other four were dead. | The new key paid in one block, the credit reached it, and deposits to the old and the new address were minted. |
| Retiring | Two of four operators died. | A seat could not be retired early, a newcomer joined afterwards, and a retired seat counted again once it was back. MX1 showed. |
| Resting | With 30-second turns and no Keelchain block, the leader was killed, and paused. All lost power in a rest, and only a bare quorum and one light operator came back. That operator then lost its disk. | Quay made 4 blocks in 45 s, and answered a transfer within 2 s each time. It resumed unaided, and the operator paid in the next block. |
| Quay commitments | Every member came back on an image from before a transfer. | The sequencers held back, and named the commitment. |
| Two copies of the wallet service | Power cuts, lost databases, a reorg and a halt, with a held payout, invoices, a refund and a webhook. | Each was paid, credited and told once. |
| Swaps | Both sides were killed, Quay halted and Keelchain reorged, in each direction. The maker came back from its words. | Both ended whole. |

## Read, with nothing found

- An operator's trust, the rota and the change of kind, against restarts, old disks, damage and a late attestation.
- How a buried spend of a lot is matched to a claim, for prompt Takes, lapsed claims and Redeems.
- Growing a batch, against reorgs, cancels, passes and funding locks.
- Operators' reports of their coins, for overflow and for a cheat that refuses others' withdrawals.
- Sequencers' lists, for a way to keep an honest member out.

## Seen, and not bugs

- A deposit to an old address is refunded once every operator of that address's roster is dead or gone. A rotation gives the new key no part in older addresses.
- An operator that comes back on an empty disk while the others are dead has a gap in its archive until one of them returns.
- History lists the legs of a payment to many after all of its block's requests.

## What the tester got wrong

The first runs of a lone operator proved less than they seemed to. On a young bridge the sequencers still have block 1, so an empty disk replays everything and never needs an attested checkpoint. Only after the sequencers had lost their disks did the runs use one, and asking what happens if none is attested then led to MX2.

Three checks failed through the checker's fault, and were corrected on the saved records: the order of legs, new null fields in the feed after the upgrade, and two starved operators that were rightly listed as behind. A fourth counted too many Payouts a block, where withdrawals of hundreds of coins filled each batch.
