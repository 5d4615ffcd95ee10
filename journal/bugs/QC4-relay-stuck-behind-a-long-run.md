# QC4: A relay stops for good behind its healthy sequencer

Component: storage and syncing
Status: fixed
Tests: `a_follower_gets_past_blocks_that_its_only_source_cannot_serve`

## How it showed

In an independent test a sequencer restarted just after a burst. It then answered `behind` for the burst's first block, and the relay that followed it alone never moved again.

## Cause

The engine fetches the newest missing blocks without their certificates, and a run of over 16 MiB can't be served. `behind` told the follower to wait for something that would never come.

## Fix

The answer is `pruned`. A follower tries its other sources, and failing those takes a snapshot. The test failed before the fix, and the first case passes after it.

## Cost

That sequencer still can't serve those blocks, so an indexer with no other source has a gap, which it reports. Fetching the missing certificates from peers would avoid that, and was not tried.
