# PF5: An indexer that misses some crossings stops serving those that it already had

Component: API and Rust client
Status: fixed
Tests: `crossings_from_before_a_gap_that_nobody_can_fill_are_still_listed_and_proven`

## How it showed

An independent review stopped the only indexer until twelve more withdrawals had ended and their blocks were gone. It then answered 404 for the five that it had listed.

## Cause

A leaf was served only with a path to the newest peaks. Such a path needs hashes of later leaves, and those were in the gap.

## Fix

The index keeps a certified proof of the peaks as they were before each gap, and an older leaf's path leads to those. An answer carries such proofs in `earlier`,
and the Rust and TypeScript clients check them as they do any header. A finished crossing never changes, so an older header proves it as well as the newest.

Once that header's committee has retired, no proof exists: nobody has the hashes that lead to a newer one. The crossing is then served only without `proof=true`.

The review's experiment was run again, and the indexer still listed its five withdrawals.

## Cost

One more field in the answer to a search, and at most one small write a second.

## Changed tests

Two tests that write a `ProvenFinished` by hand, in `bridge_api/archive.rs` and `follower/handovers.rs`, give the new field, empty.

## Review

An independent review read how the earlier peaks are kept and served, and found no fault. It ran no new experiment. The two changed tests only gain an empty field.
