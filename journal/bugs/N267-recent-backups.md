# N267: Recent backups of every known member drop a confirmed payment that a newer operator holds

Component: sequencer and consensus
Status: fixed
Tests: `sequencers_on_backups_drop_no_block_however_late_its_holder_comes`

## How it showed

An independent tester restored the sequencers and both founding operators from backups that were under 10 minutes old. A third operator had joined since, and was paused for 3 s. The payment was gone in 2 runs of 2.

## Cause

[N146](N146-stale-operator-ends-the-wait.md)'s fix skipped its wait if every known operator had answered and the newest block was recent.

## Fix

Only a devnet skips it.

## Cost

A sequencer that starts waits for Quay's next block, or for 5 s. If Quay needs it and it has blocks to fetch, it waits twice: Quay then resumed in 6 to 11 s, where it had taken 1 to 6.

## Review

An independent tester reran the case once on real processes, and the sequencers held back. The cost is more than the above says, since a sequencer that has fetched blocks asks again, and waits another 5 s. Where Quay needed it, the next block came after 6 to 11 s, against 1 to 6 s before, and `history_lost` rose after 18 s, against 10.

## The rule that replaced this one

Under [a rule with no timer](../original-folders.md), restored sequencers wait however recent their backups are, on a devnet too. The 5 s at each start are gone.
