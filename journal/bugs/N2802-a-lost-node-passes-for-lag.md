# N2802: A signer that has lost its Keelchain node is waited for as if it only lagged

Component: signing
Status: fixed
Tests: `a_signer_pleads_lag_only_while_its_keelchain_node_answers`

## How it showed

In [runs of `bad-week`](../runs/bad-week.md), the slowest deposits were nearly always those of block 38, just after ten operators are cut off from Keelchain. No plan could be signed for 5 to 7 s.
So even a good run had a p99 of 10 blocks. With the other two fixes in, a run on slow disks had 12, for those deposits alone.

## Cause

A signer that lacked a plan's block pleaded lag, whatever the reason. The coordinator [waits for that](../ordinary-lag.md), for a third of the plan's time. At production's timing, one operator whose node had died would so cost each of the next two blocks' deposits 40 s (derived).

## Fix

Before it pleads lag, a signer asks its Keelchain node for the tip. If the node is down, the signer says that it is behind. If the node is silent, so is the signer. Either way it is accused as soon as any other absent signer. The test was seen to fail.

## Cost

A signer that lags, and whose node also takes most of a second to answer, is now accused, where it was waited for. A cheat can still plead lag: [U36](U36-one-block-behind-is-suspended.md).
