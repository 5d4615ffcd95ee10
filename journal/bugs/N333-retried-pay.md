# N333: A script that retries a finished command pays twice

Component: wallet
Status: fixed
Tests: `an_id_pays_once_however_many_programs_repeat_its_command`, `an_id_finishes_only_its_own_interrupted_payment_and_does_so_weeks_later`

## How it showed

The guide warned of it. A script that lost the output of `pay`, or died before it noted that, had no safe way to go on.

## Cause

The wallet knew a payment only by its payee and amount, and only until it had printed the result.

## Fix

`--id` names a payment. The wallet's file keeps the command and its result under the name's hash for good, at some 500 bytes each, and saves the result in the same write that ends the payment.
`deposit` lets go of the file while it opens its address, so it looks for a result again after that.
