# N194: `operator send` reports a payment that a restart of Keelchain loses

Component: operating and upgrading
Status: fixed
Tests: `profit_that_keelchain_drops_is_sent_again_and_reported_only_once_buried`

## How it showed

An independent tester restarted Keelchain between "Sent" and the next block. The payee never got the coins, which stayed in the operator's wallet.

## Cause

The command took the mempool's word for final, and forgot its note.

## Fix

It keeps the note and waits until the payment is buried, sending it again whenever Keelchain lacks it. Only then does it say "Sent". An equal command fails while it runs.
`lender send` and `operator withdraw` wait for a block of Quay, which is final. `drain` is [N195](N195-dropped-drain.md).

## Cost

The command takes six blocks. A running node may take the coins of a dropped payment back first. The command then fails, and pays anew if it is run once that is buried.
`--no-wait` ends at once, as before, and says that the payment can still be undone. Nothing follows such a payment.

## Review

An independent tester ran `send` beside a running node, through restarts of Keelchain, a reorg of 2 blocks, a restart of the node, and kills of the command. In all 17 payments the payee was paid once, "Sent" was true, and nothing hung.
The command sent a dropped payment again only if no block had come meanwhile (3 of 3). Otherwise the node took the coins back (3 of 3), the command failed, and a run 7 blocks later paid. A rise in fees was not tried.
