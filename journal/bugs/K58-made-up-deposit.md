# K58: With the veto on, nine dishonest sequencers can swap a good lot for one with no graph

Status: open
Tests: `guarding::a_captured_quay_cant_pass_a_cheats_own_coin_off_as_a_deposit` in the operator's tests, expected to fail

## How it shows

The first reviews listed it, from the project's own documents and journal.
Reasoned at first. In the test Quay names a cheat's own coin as a deposit and stores a false graph, and the cheat signs the Sweep alone. The operator's checked state takes the mint.
After a restart an operator also vetoes nothing that rests on earlier lies. That is reasoned, and has no test.

## Cause

Operators don't check deposits against Keelchain.

## What to try

Check them, and save the checked state.
