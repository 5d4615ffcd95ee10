# N411: An `--id` whose payment was dropped or cancelled is called paid

Component: wallet
Status: fixed
Tests: `an_id_is_not_called_paid_once_its_payment_is_dropped_or_cancelled`

## How it showed

An independent review ran `pay 1 ADDRESS --id first`, lost the mempool, and ran it again. It said "That --id has paid already" and exited with 0, while the payee had nothing. Nothing could change that answer, not even a buried cancellation.

## Cause

An id kept only what its command had printed, and a payment on Keelchain can fail after that.

## Fix

An id keeps its payment's first txid. A later run asks Keelchain, and fails with the line that `status` has if no version that pays is in a block or the mempool. When the wallet forgets a payment that failed, its id keeps the verdict.
The id is not freed, since a script that retries would then make a payment that its owner had cancelled.
