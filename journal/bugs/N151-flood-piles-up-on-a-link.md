# N151: A peer that sends faster than a sequencer reads grows it by hundreds of MiB

Component: sequencer and consensus
Status: fixed
Tests: `a_peer_that_is_always_ahead_leaves_one_large_message_at_a_time_to_be_sorted`, `a_peers_flood_is_decrypted_away_from_the_thread_that_votes_and_grows_a_node_little`

## How it showed

The second test failed once in CI, and its reason wasn't kept. It passed all 24 runs with slow disks or few cores.
With each of the victim's reads slowed by 5 or 20 ms a MiB, as slow page faults would, it failed 4 runs of 5: the victim grew by 238 to 298 MiB. That this is what CI met is inferred.

## Cause

One task reads a link, and another on the same thread drops what is beyond the peer's queue. tokio lets a task make 128 reads before it must yield, and each can bring a block.
While the socket never ran dry, the second task didn't run, and nor did any other link's reader.

## Fix

A link's reader yields after each 256 KiB. With the same slow reads the victim grew by 12 to 20 MiB, in 10 runs of 10.

## Cost

One yield for each large message, which wasn't measured.

## Review

An independent tester read the fix, and ran the cases of [N153](N153-questions-pile-up-before-their-answers.md) on it. It sent no flood and no full block.
