# EX9: One transfer with no proof stops the feed for good

Component: wallet service
Status: fixed
Tests: `a_transfer_whose_proof_is_gone_stops_the_feed_only_until_its_owner_trusts_the_indexers`

## How it showed

An independent test rebuilt the only index from another, while the service was down and a transfer came in. No later deposit was credited, and earlier statements failed `verify`.

## Cause

A copied index has no proofs of transfers, and the feed allowed an unproven payment only in its first stretch.

## Fix

If every indexer says that it has no proof, the transfer is entered with `proven: false`, and so with no sender or memo, for good. That gives a liar nothing: it could already call a transfer an adjustment.
A deposit still waits for its proof, since the archive has one, and without it the customer's reference would be lost.

The first of its tests was seen to fail without the fix. The case that first showed it passes.

## Since rules 5

That fix let a liar withhold a proof, and list a small transfer in place of a large one ([U12](U12-hidden-payments-cancel-out.md)). So the feed again waits for the proof of a payment that Quay counts, unless its signers have retired.
Its error names `--trust-indexers`, with which it goes on as before. `verify` needs no option, since it reports each entry that has no proof.
