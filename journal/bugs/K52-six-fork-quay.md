# K52: Six dishonest sequencers can fork Quay, have one balance paid twice, and stop payouts until the bridge is refounded

Component: operator
Status: open
Tests: `quay_forked_a_balance_is_withdrawn_twice_and_then_operators_stop_fronting`

## How it shows

The first reviews listed it, from the project's own documents and journal.
The trust tests show the double payment.

## Cause

Six is past what any BFT protocol of 12 withstands.

## What to try

An independent review, which read the code and ran nothing, refuted the claim that nothing can fix this. That holds for the fork alone: two quorums of 9 share 6, and a larger quorum would stop Quay with 3 down. Its two harms have fixes.

1. **The freeze.** With the veto off, [refounding](../refounding.md) now ends it, in four weeks. One operator can refuse that.
2. **The double payment (large).** It happens because the two sides can pay one balance in different lanes. Let Keelchain choose a side: spend one chain of sealed checkpoints, each with a Quay block's hash, and
   make every Payout descend from the checkpoint that covers its withdrawals. Only one side can extend that chain, and operators front only on a history that matches it. This is how chains that checkpoint to Bitcoin settle their forks.
   It costs a transaction in each block, and at least one of the 12 blocks.

Transfers that were confirmed on the losing side would still be lost.

## Review

A second independent review, which ran nothing, found that the argument for the fork stands only where messages can be delayed without bound. Six cheats need three honest votes for each side, so the honest sequencers must not hear each other in time.
An honest sequencer could show each certificate to the others, and wait a few seconds for a rival one before it seals anything from that block. Every seal needs three honest sequencers, so a double payment would then take a partition as well.
That is smaller than either fix above, and replaces neither. The bug stays open.

## Where it stands

The fork itself has no fix, by the argument above, which two reviews tried. The freeze ends by a refounding. **The two fixes for the double payment remain untried**, so the bug is open.
