# PF1: Sequencers with empty disks start a second chain if the operators were restarted too

Component: sequencer and consensus
Status: fixed
Tests: `no_second_chain_begins_though_every_member_says_that_it_has_no_block`, `sequencers_with_no_disks_begin_no_second_chain_while_restarted_operators_are_up`, `with_every_disk_lost_no_second_chain_begins_and_backups_bring_the_first_back`

## How it showed

Two independent reviews (the other's id is Q6) emptied every sequencer's disk and restarted the operators on their own. The sequencers confirmed a new block 1, and were healthy.

## Cause

Before block 1 a sequencer read from each operator, and took a failure to mean that there were no blocks. A restarted operator refuses reads until it has caught up, which it can't without sequencers.

## Fix

[PF4's](PF4-old-backups.md), whose call is answered by a node that isn't ready. And silence no longer counts: with no block known anywhere, a sequencer votes only once every operator has said that it holds none,
or at least one has and 30 s have passed.

The case that first showed it was repeated on real processes, and nothing was lost.

## Cost

A new bridge makes no block until an operator is up, and starts 30 s late if any is missing.

## Changed tests

`with_every_disk_lost_no_second_chain_begins_and_backups_bring_the_first_back` built the wrapper that is gone, and told it a height. It now gives the sequencers a certificate, as an operator would. Its steps, times and assertions are the same.

`cluster_stalls`, two of the `status` tests in `cluster_operating`, and `deep_reorg_stops_the_sealing_of_a_payout_that_quay_approved` found a bridge with no operator running. The harness now tells their sequencers, from the operators' addresses, that there is no block yet.

## Review

An independent review found no way to a second chain while an operator that holds blocks answers in time. By reading, one still begins if every sequencer's disk is lost, an empty or lying operator answers, and no other does for 30 s.

The changed tests are as strict as before. The simulated one keeps its steps, times and assertions, and `Bridge::start_sequencers` waits for the same readiness within the same time.

## The rule that replaced this one

The review's case was real: one empty operator and 30 s of silence began a second chain. Under [a rule with no timer](../original-folders.md), block 1 needs folders that the ceremony has marked, and no operator's word.
