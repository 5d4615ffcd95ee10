# K70: Promise 5 lost the word "always"

Status: open
Tests: `a_node_with_no_index_shows_a_client_its_own_old_withdrawal` (expected to fail)

## How it shows

The first reviews listed it, from the project's own documents and journal.
Nodes keep a finished crossing for two hours, where they once kept it for two days.

## Cause

Only indexers have it after that. Since [K20](K20-lists-may-be-partial.md) was fixed, a client notices when they leave one out, but it needs one that has it.

## What to try

Restore it with that fix.
