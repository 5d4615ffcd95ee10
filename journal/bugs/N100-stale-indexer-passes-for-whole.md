# N100: With an honest indexer that is behind, `status` drops finished crossings and says that the list is whole

Component: API and Rust client
Status: fixed
Tests: `a_client_prefers_a_whole_list_and_takes_no_old_one_for_whole`, `a_list_that_is_called_whole_has_a_deposit_that_was_minted_since_the_indexer_stopped`

## How it showed

An independent tester found it. The indexer was cut off from the sequencers, and a withdrawal was paid and left the state. `status --all` showed none, with no warning.

## Cause

The indexer's archive was whole as of its own old header, and the wallet never looked at that header's age.

## Fix

An answer proves which Keelchain block Quay had seen. The wallet takes it for whole only if that is within `finished_blocks` of Quay's present tip, so that whatever has ended since is still in the state. Otherwise it tries the other indexers, and then warns.

## Cost

One more read of Quay for each list.

## Review

An independent tester reran the case that first showed it, and the wallet now warns. By reading, a minted deposit can still be missed while the indexer is under 12 blocks behind, if its address has been pushed off Quay's list, as under N96.
The second test plays that case on real processes. It passed when it was written, so the fix of N134 had cured it.
