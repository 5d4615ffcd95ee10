# N58: By reclaiming a tiny withdrawal of its own, a cheat keeps a voided batch from being split

Component: rules
Status: fixed
Tests: `a_cheats_own_reclaim_doesnt_keep_a_voided_batch_from_being_split`

## How it showed

An independent review of K8 gave the cheat eight tiny withdrawals in the batch. It reclaimed one before each Void was buried, and the honest 0.6 coin was still unpaid after 60 blocks.

## Cause

A voided batch was split only if none of its users had reclaimed. Otherwise the rest were batched together again, and the cheat offered again.

## Fix

Those who remain are split by size whenever the batch had timed out under an operator's offer. The small withdrawal is paid within 20 blocks, which is still late (K8).

## Cost

Such a batch's remaining users take several lanes in place of one. A batch that nobody offered to pay is queued again as before.

## Review

An independent review read the change once, and found no fault. It ran nothing against it.
