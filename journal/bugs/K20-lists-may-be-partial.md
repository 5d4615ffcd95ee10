# K20: A list of a user's finished crossings can lack some without saying so

Component: API and Rust client
Status: fixed
Tests: `a_client_notices_that_an_indexer_has_left_a_crossing_out`, `a_client_prefers_a_whole_list_and_takes_no_old_one_for_whole`, `a_list_of_several_pages_is_whole_only_if_each_is`, and in TypeScript "the last page says whether an ended crossing was left out of any page"

## How it showed

The first reviews found it by reading. In the test, an indexer leaves out one of five withdrawals, and the Rust client took the list as whole. Two hours after a crossing ends only indexers have it.

## Cause

Nothing proved that a list was whole.

## Fix

Quay counts each account's finished deposits and withdrawals, in the table `finished_counts`, and every list comes with a proof of that row. Each crossing is proven and none can come twice, so a list that is as long as the count is whole.

- The Rust client asks other indexers before it settles for a list that falls short. The wallet also refuses as whole one that was counted so long ago that a crossing could have ended and left the state since.
  `status` reads a list of up to 1,000 to its end to check it, and says of a longer one that only `--all` checks it.
- The TypeScript client adds up the pages that it has read, and the last page's `has_archive` is proven for all of them.

A count proves nothing of part of a list. So before the last page, `has_archive` is still the indexer's word, and a reader who stops there learns of no omission. In a list of several pages, a lie is noticed but no other indexer is tried.

## Cost

One row of about 40 bytes, for good, for each account that has finished a crossing. The state's root and the answer to a search changed. `status` makes up to ten more calls for each kind of crossing.
The TypeScript client says that a list may be partial if a crossing ends on a page that it has passed.

## Changed tests

The first test's indexer proves the count beside the peaks, as a real one does. Its assertions are the same.

## Review

An independent tester read the counts and both clients' checks, and found no way for an indexer to pass a short list off as whole. On real processes, both clients said that a list was partial when the indexer was cut off or down, and whole when it was back. No lying indexer was run.
