# N613: An indexer lost the Challenges of Keelchain blocks that Quay buried in a stride

Component: indexer and webhooks
Status: fixed
Tests: `it_finds_the_challenges_in_each_block_that_quay_buries_in_one_stride`

## How it showed

An independent review looked for readers that expect one Keelchain block at a time. By reading, the history lacked up to three blocks' Challenges and extra false claims, and reported no gap.

## Cause

A Quay block has one entry for a burial, and the relay scanned only the block that it names.

## Fix

It follows that block's parents back to the last burial. The blocks between still have no `buried` entry of their own, since Quay never names them.
