# K58: With the veto on, nine dishonest sequencers can swap a good lot for one with no graph

Component: operator
Status: fixed
Tests: `guarding::a_captured_quay_cant_pass_a_cheats_own_coin_off_as_a_deposit` in the operator's tests

## How it shows

The first reviews listed it, from the project's own documents and journal.
Reasoned at first. In the test Quay names a cheat's own coin as a deposit and stores a false graph, and the cheat signs the Sweep alone. The operator's checked state took the mint.
It was also reasoned that a restart made it forget earlier lies, which [H10](H10-restart-launders.md) and [N40](N40-restart-spares-forged-claims.md) have ended.

## Cause

Quay leaves the check of a graph to the Sweep's signers. A txid doesn't commit to the scripts that its inputs spend, so if Quay lies about a deposit, the planned Sweep needs none of those signers.

## Fix

With the veto on, an operator verifies the graph of each lot whose Sweep Quay buries, before it takes the mint as checked. A false one is a breach, so it vetoes every claim that is approved later.
It needn't check the deposit: a Sweep that is mined pays its lots in full whoever's coin it spent, and with a true graph they are guarded like any other.

## Cost

With the veto on, each operator verifies each new lot's graph once more, on its deciding thread. That wasn't timed.

## Review

An independent tester ran two loaded bridges with the veto at 2, through reorgs, restarts and lost disks, and no operator took a true graph for false. The attack was only read. By reading, the driver can hear a block that is newer than the state which it then checks with; the lot is still planned in that state, so its graph is never verified. That race was not tried.

The driver now hears no block above the state that it checks against, which closes that race. That change follows from the reading above, and has no test of its own.

An independent tester read that change, and found no fault. Operators with it caught up after restarts on real processes; the race was not tried.
