# N153: A peer's questions pile up while a sequencer is slow, and each is answered with a copy of a block

Component: sequencer and consensus
Status: fixed
Tests: `a_peer_cant_pile_up_questions_while_the_store_waits_for_its_disk`, `asking_for_a_full_block_again_and_again_neither_halts_nor_grows_a_sequencer`

## How it showed

A developer found it while looking for siblings of [N151](N151-flood-piles-up-on-a-link.md). With too few cores or a slow disk, the second test failed 4 runs of 17: the victim grew by 355 to 374 MiB.

## Cause

An answer is charged to its peer only once it is made. Questions that came while the store was busy were all read, up to 16 for each sequencer and 16 more, and the store then copied a block for each.
With twelve sequencers that is 832 MiB (derived).

## Fix

A peer may have 20 questions open, and its others are dropped.

## Cost

An honest peer that had more open would wait half a second, and ask another. The limit is for each peer, so three cheats can have three times as many.

## Review

An independent tester had a sequencer catch up in 14 ways on real processes, with and without the fix: after kills, pauses, an empty disk, slow disks, silent peers and reset links. Twelve took about as long on both.
In the other two every peer was paused for 2 s in each 2.5, and neither build had caught up after 40 s; the fixed half second for a fetch is the likely cause.
It played no active cheat. By reading, each of the victim's own questions frees a place for a cheat's, so the limit leaks while the victim catches up.
