# N34: With the veto on, operators that missed blocks which the sequencers have dropped stop, and veto honest claims until their owners consent

Status: open
Tests: none yet

## How it showed

In seed 106 of [the check of the promises](../runs/promise-check-2027-01.md), with the veto at 2 and nobody cheating. Seven sequencers lost their disks two at a time, and the power failed everywhere after each pair had caught up.
Two operators, those with `flush = "rarely"`, came back behind the oldest block that any sequencer had, and raised `quay_untrusted`.

In the 75 seconds before their owners consented, six claims of the other three operators were approved and released in time. Each lost its Take connector 17 blocks after its Claim, as only a Veto can do. The claimants lost 0.067 coins of stakes, and kept their credit. No user lost anything.
In seed 105 a short cut from Quay stopped one operator in the same way.

## Cause

It is the cost that [H10](H10-restart-launders.md) names. An operator that reaches Quay's state by a snapshot can't tell a true approval from a forged one, and with the veto on nobody may vouch for it. Before that fix a restart made it trust the snapshot.

## Fix

None yet. Sparing those claims would bring H10 back. Fetching the missed blocks from the other operators or the indexers, which had them here, would cure this case.

## Review
