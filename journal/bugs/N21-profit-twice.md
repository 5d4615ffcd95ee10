# N21: An operator's or lender's payment is made twice if its command fails and is run again

Component: operating and upgrading
Status: fixed
Tests: `taking_profit_pays_once_if_it_is_interrupted_and_run_again`, `an_interrupted_withdrawal_of_profit_is_reported_though_fees_have_changed`

## How it showed

A developer found it. The documents admitted that each run of `ferryd operator send` makes a new payment, even after a run that got no answer. `operator withdraw` and `lender send` were the same.

## Cause

They kept no record of what they had signed.

## Fix

Each notes its transaction, nonce or request in `data_dir` before sending it, and removes the note once it has printed the result. A run that finds a note finishes that payment.
`operator send` signs anew only if another spend of the same coins is buried, and sends the old transaction again only while its coins are still set aside.

## Cost

The commands must be able to write to `data_dir`. If no node can say what came of a payment, its command fails until the note, which the error names, is deleted.

## Review

An independent review made `operator send` pay twice through a reorg: see [N65](N65-shallow-rival.md). It saw Keelchain really refuse a payment, when the node had just taken the same coin back, and the note stayed.

It also found that `operator withdraw` could not finish a payment once fees had changed. The note held only the nonce, so the next run signed another cap, and was told for ever that the nonce was spent, with advice on deleting the note.
The note now holds the request, which is sent first. Only if that is rejected is the new cap signed, under the same nonce. If that run is interrupted too and fees change again, the command still fails, and pays nothing more. No existing test was changed.

A second review read that mend, and found no way to pay twice: both requests have one nonce, and the second is signed only after a rejection.
