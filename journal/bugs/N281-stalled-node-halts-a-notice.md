# N281: During an upgrade's notice, Quay halts if its quorum needs a sequencer whose Keelchain node is stalled

Component: sequencer and consensus
Status: fixed
Tests: `during_a_notice_a_quorum_that_agrees_on_no_facts_still_makes_blocks`, `with_no_notice_a_leader_never_holds_back_its_facts`

## How it showed

An independent tester of the fix of [K61](K61-upgrade-countdown.md) had one of four sequencers down, and another's Keelchain node stalled 3 blocks past Quay and 15 behind the rest. No block came in 75 s, in 2 runs of 2.

## Cause

The others refuse the stalled one's facts, which hide a halt, and it can't vote for theirs. A leader that had facts never proposed a block without them.

## Fix

While a notice runs, a leader leaves out facts that are the same as those in its last proposal, and offers them again in the next. Voters are as strict as before, and a block with no facts uses up no notice.

The tester's case, run again once on real processes, made 37 blocks, and confirmed each of 25 requests within 5 s. The tests cover the leader's rule, but not its place in the proposer.

## Cost

In that state Quay makes about one block in a leader's turn, and learns nothing of Keelchain, until the node is mended or another sequencer is back.
During a notice, work that takes the same facts in several blocks goes on in every second block.

## Review

An independent tester read the fix and its place in the proposer, and found no fault. Nothing was run.
