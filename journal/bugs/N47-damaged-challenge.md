# N47: A damaged Challenge in an index is never mended

Component: indexer and webhooks
Status: fixed
Tests: `a_damaged_challenge_is_written_again_from_keelchain`, `with_keelchain_down_a_damaged_challenge_comes_from_a_trusted_indexer`

## How it showed

An independent review of [PF7](PF7-flipped-bit-in-the-index.md) damaged the entries of Challenges and of a false claim. They stayed damaged, though the indexer had Keelchain, every block of Quay and a trusted indexer.
No webhook can read past such an entry.

## Cause

The indexer executed the entry's block of Quay again, each second. That can't give what only Keelchain shows, but it succeeded, so no other source was asked and no older damage was looked at.

## Fix

The relay scans that Keelchain block again, and also asks `trusted_indexers`. The two kinds of damage are mended apart.
A false claim that Quay never saw, and whose lot has left the vault, can come only from a trusted indexer or a backup. Until then `index_incomplete` stays raised.

## Cost

None.

## Review

An independent review read the fix, ran nothing, and found no fault. Blocks are scanned again oldest first, so a damaged claim is mended before its Challenge needs it, and one block's failure doesn't stop the others.
