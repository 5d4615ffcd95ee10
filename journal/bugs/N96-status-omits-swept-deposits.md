# N96: `status --all` leaves out deposits that are swept and not yet minted

Component: wallet
Status: fixed
Tests: `status_lists_more_swept_deposits_than_their_address_does`

## How it showed

An independent tester found it. 24 payers paid one address. While all were swept, `status --all` listed 16, and said that the list was whole.

## Cause

The wallet joined the address's row, which lists its latest 16, Keelchain's unspent outputs, and the archive. An older deposit that is swept is in none of them.

## Fix

A wallet [always](N134-deposit-of-an-evicted-address.md) asks a node for all of its account's deposits in the state, and reads each one's row with a proof. If the answer is full, at 1,000, it says that some may be left out.

## Cost

One more call in the binary API, and one read for each such deposit. A dishonest node can still leave out one that is under way, as it can for the TypeScript client, until it ends and [is counted](K20-lists-may-be-partial.md).

## Review

An independent tester reran the case that first showed it, and all 24 deposits were listed. The tester found a way round: once strangers have pushed the address off Quay's list, `status --all` leaves out a swept deposit and says that the list is whole. That was run with `addresses_max` at 8, and would take 500,000 free requests at the default.
