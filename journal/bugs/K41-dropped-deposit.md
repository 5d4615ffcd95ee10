# K41: A deposit made with `--no-wait` or on the web is not sent again if Keelchain drops it

Status: open
Tests: `status_sends_a_dropped_deposit_again_that_nobody_waited_for`, `a_command_knows_its_own_payment_whether_it_has_again_or_all`

## How it showed

The first reviews listed it, from the project's own documents and journal.
The journal admitted two things. An interrupted command with `all` could not be finished, and its record later passed for a new payment of that size. And a dropped deposit is sent again only by a command that is still waiting for it.

## Cause

`all` was turned into a number before the record was looked for. A signed deposit is forgotten once its result is printed.

## Fix

The first is fixed: a record notes that it was for `all`, and the same command takes its amount from there.

The second remains. The coins stay in the user's wallet, and the deposit must be made again. A fix must keep the transaction until it is buried, and must not send it again to a user who has already made another in its place.

## What failed

The wallet kept the signed deposit for a day, and `status` sent it again unchanged. The simulated Keelchain refuses for good a transaction that a reorg dropped, and a real mempool would refuse the fee at which it evicted one.
So a fix must sign a dearer version, as a waiting command does, which `status` has no consent for. The test asks for the same txid, which nothing can bring back, so it must then look for any version. That attempt was undone.

## Cost

None.

## Review
