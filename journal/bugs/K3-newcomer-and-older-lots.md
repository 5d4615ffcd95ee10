# K3: A newcomer can be repaid from an older lot only after a migration, which any of the lot's signers can refuse

Component: rules
Status: fixed
Tests: `a_newcomer_is_repaid_from_older_lots_if_one_of_their_signers_is_willing`, `no_cheat_keeps_a_lot_from_a_newcomer_or_from_a_new_escape`, `one_signer_opens_every_lot_to_a_newcomer_under_load_with_a_clean_audit`

## How it shows

The first reviews listed it, from the project's own documents and journal.
If the only honest operator joined later, the older lots are frozen.

## Cause

The newcomer's key is in none of that lot's scripts.

## Fix

With the veto off, a signer that refuses a lot's migration is suspended, and [one operator and the seal migrate it](../migrating-by-rescue.md).

The bug's first test has no willing signer at all, so no migration can pass it. Those signers hold the lot's key path, and could take it outright.
That test is still expected to fail, as [K67](K67-honest-and-able.md). With the veto on any signer can still refuse, which is [M6](M6-a-lot-it-cant-claim.md)'s cause too.
