# TH6: One lagging indexer strips customers' references from deposits for good

Component: API and Rust client
Status: fixed
Tests: `a_crossing_is_lacked_only_if_every_indexer_has_caught_up_and_lacks_it`

## How it showed

An independent test cut the second of two honest indexers off from its upstream. A wallet service then caught up over 12 archived deposits, and stored 7 or 8 of them with no reference, so those customers were never credited. A feed that already had a checkpoint stalled instead.

## Cause

The client asked one indexer, drawn at random, for each archived crossing, and took its "not here" as final at any height. [TE5](TE5-lagging-indexer-strips-a-payment.md) was the same mistake for transfers, and we had not looked for this sibling.

## Fix

A look-up has three values: proven, lacked and unknown. A crossing is lacked only if every indexer has reached the block at which Quay's state didn't have it, and denies it. The feed waits on unknown. So one lying indexer can't strip a reference either. The wallet uses the same look-up.

The test was seen to fail with the first denial believed again. The case that first showed it passes.

## Cost

A crossing that the first indexer lacks costs a call to each of the others. If none has it and one is down, the feed waits until that one answers, or leaves the network file.
