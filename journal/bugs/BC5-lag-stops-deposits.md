# BC5: With slow blocks, two blocks' lag at the operators stops every deposit

Component: signing
Status: fixed
Tests: `signers_that_stay_two_blocks_behind_sign_for_a_deposit_as_soon_as_they_see_it`

## How it showed

In an independent test, every operator's Keelchain node stayed two blocks behind, and a block took longer than `signing_ms`, as in production. A deposit was still `signing` after 20 blocks. Our own tests' blocks were shorter than a plan's life.

## Cause

A plan's lots committed to Quay's tip, which a signer must have. The plan lapsed before that block reached it, and the next named a newer one.

## Fix

Lots commit to the tip only if one of their deposits is in it, and otherwise to the buried block. A signer waits for the plan's deposits as well as for that block. The test was seen to fail first, with `Lagging`.

That alone would cure only a quiet bridge. With a deposit in every block, each new pool would gain one that the signers can't see yet. So deposits that are two blocks below the tip are not pooled with newer ones.

## Cost

Such a plan starts 5 blocks old, of the 102 after which signers refuse it (18 with the timeouts of tests). That refusal is the defence against pre-aged Claims, and is unchanged. A backlog of deposits may take one more lot in a block.

## Weighed, and not built

Committing to the deposit's own block would save up to 4 of those 5. But Quay has no hash for a block that a stride skipped, and facts don't say which earlier tips a reorg took.

## The first case again

The deposit was still unsigned after 20 blocks without the fix, and was swept in 3 with it.
