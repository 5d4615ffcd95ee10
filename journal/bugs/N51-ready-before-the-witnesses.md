# N51: Sequencers on backups of mixed ages are ready on an old state, though an operator holds newer blocks

Component: sequencer and consensus
Status: fixed
Tests: `backups_of_mixed_ages_are_not_ready_while_a_member_is_slow_to_answer`

## How it showed

An independent review of [PF4's fix](PF4-old-backups.md) restored four sequencers from backups, and started the newest last, while a member took 4 s to answer. They called themselves ready without the newest blocks.
That is more lost disks than the committee allows.

By reading, they could also have dropped those blocks. A sequencer that has caught up asks nobody in later epochs, so it would not have asked again if the operator had then shown it a handover.

## Cause

A sequencer counted as caught up at any block beyond its peers' frontier, even while it was still asking the other members. The late backup supplied such a block.

## Fix

The frontier counts only once the members have answered, and their newest block is held.

## Cost

A sequencer is ready only when it can vote: 5 s later than before if a member hangs, or if no operator answers.

## Review

An independent review read the change once, and found no fault. It ran nothing against it.
