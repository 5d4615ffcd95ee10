# N104: Sequencers that are restored from backups drop blocks that running operators hold, if those have moved since

Component: sequencer and consensus
Status: fixed
Tests: `sequencers_with_old_disks_drop_no_block_that_operators_hold_at_addresses_they_lack`

## How it showed

An independent tester found it. Four sequencers were backed up, both operators moved or rotated their keys, and a payment was confirmed. The restored sequencers began a second chain without it.

## Cause

A starting sequencer [asks the operators](PF4-old-backups.md) at the addresses in its configuration and its own old state. None answered, and after 5 s it went on.

## Fix

An operator that has had no block for 2 s, or [none since it started](N125-silent-after-a-start.md), shows its newest header, every second, to each sequencer that holds less. A starting sequencer checks it, and counts it with the answers.

## Cost

A new call, `/v1/binary/show`. While Quay is halted, each sequencer gets a small call a second from each operator.

## What is left

The 5 s were waited only while no operator answered, even one that was itself behind. That is [N146](N146-stale-operator-ends-the-wait.md).

## Review

An independent tester restored every sequencer beside operators that had moved, and they waited as they should, also in two runs beside an operator that was itself restored. A moved operator that had just started was silent for 3 s, though, so one that came up late in the sequencers' 5 s was missed, and confirmed payments were dropped in 3 runs of 3.

## The rule that replaced this one

Every follower now makes this call (`follower/src/showing.rs`). Under [a rule with no timer](../original-folders.md), restored sequencers no longer go on after 5 s.
