# N21: An operator's or lender's payment is made twice if its command fails and is run again

Status: fixed
Tests: `taking_profit_pays_once_if_it_is_interrupted_and_run_again`

## How it showed

The documents admitted that each run of `ferryd operator send` makes a new payment, even after a run that got no answer. `operator withdraw` and `lender send` were the same.

## Cause

They kept no record of what they had signed.

## Fix

Each notes its transaction, nonce or request in `data_dir` before sending it, and removes the note once it has printed the result. A run that finds a note finishes that payment.
`operator send` signs anew only if a block has spent the same coins otherwise, and sends the old transaction again only while its coins are still set aside.

## Cost

The commands must be able to write to `data_dir`. If no node can say what came of a payment, its command fails until the note, which the error names, is deleted.

## Review
