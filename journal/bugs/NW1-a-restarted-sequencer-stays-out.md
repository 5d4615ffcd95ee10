# NW1: On slow disks, a restarted sequencer stays out for up to 13 Keelchain blocks

Component: sequencer and consensus
Status: fixed
Tests: `an_empty_disk_gets_every_block_by_the_page_while_a_peer_is_down`, `so_does_a_machine_that_was_cut_off`, `bad_week_on_slow_disks`

## How it showed

In [`bad-week`](../runs/bad-week.md#absences-that-overlap), absences that are apart in the scenario overlapped. Quay then had a bare quorum or none, and deposits waited for up to 22 blocks.

## Cause

The node waited 5 s for each round of witnesses that had a paused member in it. Its engine then fetched the missed blocks one at a time, with a sync for each.

## Fix

It [takes them by the page](../backfill.md), and waits only briefly for stragglers once enough peers are running.
Both simulated tests were seen to fail.
