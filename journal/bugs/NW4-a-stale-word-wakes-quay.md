# NW4: A turn's last word of rest wakes an idle Quay

Component: sequencer and consensus
Status: fixed
Tests: `a_word_of_rest_is_stale_once_its_view_is_over_or_its_speaker_has_skipped_it`, `an_idle_quay_makes_two_blocks_a_turn_and_no_leader_loses_its_turn`

## How it showed

The second test counted 10 blocks in four turns, where it allows 9. It passed again a few commits later, since any new message changes the simulator's draws. On 16 other seeds it failed 6 times, always with three extra blocks after the first turn.

## Cause

A leader says that it rests, and may end its turn a moment later. The word and the votes go by different channels, so on slow links the word can come last. A node that wouldn't wait took that for its own lag, and asked for blocks.

## Fix

A word is ignored if its view is over, or its speaker has voted to skip it. All 6 seeds then passed, and so did 3 that had passed before.
