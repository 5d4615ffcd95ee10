# K70: Promise 5 lost the word "always"

Component: API and Rust client
Status: fixed
Tests: `a_node_with_no_index_says_that_an_old_withdrawal_is_archived`, `a_relay_keeps_old_crossings_by_default_and_one_that_starts_late_raises_no_alarm`

## How it shows

The first reviews listed it, from the project's own documents and journal.
Nodes keep a finished crossing for two hours, where they once kept it for two days.

## Cause

Only indexers have it after that. Since [K20](K20-lists-may-be-partial.md) was fixed, a client notices when they leave one out, but it needs one that has it.

## Fix

- Every relay keeps an index unless it is told not to, and `ferry ceremony accept --indexer` puts the indexers in the network file.
- A node that no longer has a withdrawal answers 410 `archived`. It knows from Quay's counter that the number was given out.

Keeping every crossing in Quay's state was not tried: it would grow without bound.

A plain default of `index = true` would have left every relay that starts late with `index_incomplete` for good, since no node has the old blocks. So a relay whose
configuration says nothing of an index declares its first gap in every answer, and raises no alarm for it. Any later gap does.

## What is left

A deposit has no number, so a node with no index can't tell an archived one from one that was never mined. Its 404 says that it may be either.
Since [operators keep the archive](../operators-keep-the-archive.md), clients ask those next, so a bridge needs no relay for this.
