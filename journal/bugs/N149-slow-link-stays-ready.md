# N149: A relay whose only link is slower than Quay stays ready while it falls behind

Component: storage and syncing
Status: fixed
Tests: `a_follower_whose_only_link_is_slower_than_quay_is_not_ready`

## How it showed

An independent tester found this way round [N135](N135-ready-while-replaying.md), in 2 runs of 2 on real processes. A relay's one upstream passed 1,500 bytes a second, while a wallet paid 19 times a second.
After 78 s the relay was healthy at block 293 of 1,475, gave an old balance, and showed a lag of 0. A client that sends a floor should be safe.

## Cause

It compares its head only with the newest block that it has heard of, and it heard of none. Its polls share one connection with the stream of blocks, and wait behind that.

## Fix

A follower is also behind if the block that it has just executed is dated over 30 s ago, and no read that it sent in the last 30 s has been answered. Either alone would not do: its clock may be fast, or its nodes may be shedding reads.
While it is behind it looks again every second, so an answer makes it ready though no block comes.

The case was rerun in one process, through a proxy that passed 1,500 bytes a second. Without the fix the follower was still ready after 74 s, and with it was not ready from 36 s on.

A connection of its own for polls was weighed. It would still wait behind the blocks in a tunnel that carries both.

## Cost

A node that was paused or cut off for 30 s is now not ready from its first old block until a poll is answered. As before, it is ready for its first 30 s of lag, and longer by as much as its clock is slow.
`quay_lag_blocks` still counts only blocks that it has heard of.

## Review

An independent tester ran the first case again on real processes at 1c67f301. The relay was not ready at block 399 of 1,259.
No follower became unready wrongly with a clock 2 minutes or an hour fast, through a halt of 70 s, or on waking from a pause during that halt. All were ready 1.5 s after the sequencers were started again.
