# PF4: Sequencers that come back from backups drop confirmed blocks that operators hold

Component: sequencer and consensus
Status: fixed
Tests: `sequencers_that_all_come_back_from_backups_drop_no_block_that_an_operator_holds`, `a_witness_that_lies_or_has_nothing_stops_nobody`

## How it showed

The first check of the promises found it.
An independent check restored every sequencer from a backup. They went on from there with no alarm, a confirmed payment vanished, and the operators stopped with `quay_forked`.

## Cause

A sequencer learnt how far Quay had come only from the first quorum of its peers to answer. It asked operators only before a block 1.

## Fix

A certified header is a finalization, so it can count just as a peer's answer does. Once its peers have answered, a sequencer asks every sequencer's and operator's API for the newest header that it holds,
on a route that answers before the node is ready. It hands the newest to its engine, moves its frontier past it, and signs nothing until it holds that block. It keeps asking meanwhile,
and once more after the block has come, since whoever supplied it may hold later ones. After 10 s without the block it raises `history_lost`. The wrapper that guarded block 1 is gone.

Refusing only the blocks below that height would not have done: the sequencers would still vote to skip views that another had confirmed.

A liar can't stop Quay this way. It can't forge a certificate of the sitting committee, an earlier committee's doesn't count, and honest sequencers have flushed any block that really is confirmed.
An absent or silent member is waited for 5 s.

The case that first showed it was repeated on real processes, and nothing was lost.

## Cost

A sequencer that starts follows at once, but votes and is ready one call later. That is 5 s later if a member hangs, or if no operator answers. There is a new binary call, `/v1/binary/newest`.

A block is still dropped if more disks are lost than [the committee allows](../../docs/operating/sequencer.md#lost-disks) and no member that holds it answers. The sequencers can't tell that from a power cut with the operators away,
after which they must go on. They don't know where relays and lenders are, so those aren't asked.

## Review

An independent review noted that most simulated tests run with no witnesses, and ran them all once with an operator that shows the newest confirmed block. Only two changed their outcome, and both rest on a node being told nothing.
It then made 72 random runs of 4 and 7 sequencers, each with five power cuts, one-way cuts, empty disks and a bare quorum, and an operator that answered after 0, 0.7 or 5 s. There was no fork, halt or lost block, and no sequencer was ready too soon.

It did make sequencers ready on an old state while they were still asking: [N51](N51-ready-before-the-witnesses.md), now fixed. By reading:

- With more lost disks than the committee allows, one empty or lying operator's answer ends the wait for operators that refuse connections, such as those that are still starting.
- An operator that hangs keeps a restarted sequencer from voting for 5 s, or for up to three rounds of that if it lacks blocks.

## The rule that replaced this one

The question to the members remains. What their silence means is now decided by [a rule with no timer](../original-folders.md), and relays and lenders show their blocks too.
