# N50: Lying relays can make a follower ready on an old state, though it lists an honest node

Component: storage and syncing
Status: fixed
Tests: `liars_that_answer_first_do_not_outvote_one_honest_node`

## How it showed

An independent review of [Q3's fix](Q3-ready-on-old-state.md) gave a follower three lying sources, which handed out old blocks one by one, and an honest one that was a second away. It was ready at block 10 of 101.

## Cause

A follower needs no dated block if enough nodes have told it their heights. That count let as many stay silent as sequencers may cheat. But a relay or lender may list anyone, and is promised that one honest node is enough.

## Fix

Only a node that lists the sequencers by seat, as an operator does, can do without some answers. Any other needs all of them, or a block that is dated after its start.

## Cost

A relay or lender whose clock is fast waits for as long as it is fast, if any node that it lists is down.
One case can't be told from a fast clock: every listed node answers, they are as many as a quorum, some lie, and all the honest ones are cut off from Quay.

## Review

An independent review read the change once, and found no fault. It ran nothing against it.
