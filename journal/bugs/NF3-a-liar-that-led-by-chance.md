# NF3: A lone equivocator led a view only by chance

Component: tests
Status: fixed
Tests: `quay_outlasts_sequencers_that_lie_and_censor`

## How it showed

It was the one failure of a whole run at e03e32db: "attempts_equivocate is 0, under its limit of 1". No promise was broken.

## Cause

The scenario demands that its liar proposes two rival blocks, and a false mint. But the liar also signs a rival for every other leader's block, and half of its peers shut it out at the first of those. They then skip its turns before it has proposed.

With the drain cut to 4 blocks, it never proposed in 2 of 4 runs, and likewise at 75e31bc7. The whole drain gave it a few more chances, so the test had always passed by luck.

## Fix

A cheat with no accomplices votes honestly until it has proposed once. It then proposed in all of 12 such runs. No other scenario has a lone equivocator, so they are unchanged.

| not chosen | why |
| --- | --- |
| Count its conflicting votes as attempts | The test would pass with no rival proposal at all. |
| Make every equivocator wait, where turns are short | It proposed in 24 of 24 runs. But an independent review saw that accomplices would no longer back one rival together. |

That review also named `bad-payers` as resting on chance. In 9 runs, its rarest cheat was tried at least 6 times.
