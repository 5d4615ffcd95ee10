# W12: Seven lesser faults of `ferry wallet`

Component: wallet
Status: fixed
Tests: `a_refund_that_fails_is_not_reported_as_nothing_due`, `status_shows_what_it_can_while_keelchain_is_down`, `no_wait_returns_while_keelchain_is_down`, `a_change_of_speed_that_costs_a_fee_is_confirmed_first`, `encrypt_does_not_claim_to_change_a_passphrase_that_it_reads_from_one_file`, `a_uri_gives_the_amount_or_agrees_with_it`

## How it showed

An independent review found commands that said something false, hung, or paid unasked. Each is listed under the fix.

## Cause

They are unrelated slips.

## Fix

- `refund` fails if deposits are due and it refunds none. If it refunds some, `--json` lists the rest as `not_refunded`.
- With Keelchain down, `status` shows what Quay knows, and says what is missing.
- `--no-wait` no longer waits out an outage. A withdrawal is reported by Quay alone, and any other failure to look is an error after which the command is safe to repeat.
- A change of speed that costs a fee is confirmed first, also with `--uri`, `--psbt` or no amount.
- `encrypt` refuses to change a passphrase when one file would give both the old and the new.
- `new --signer` says that the descriptor and the signer are needed too. No test reads that sentence.
- An address that anyone can spend from, and a URI with two amounts, are refused.

## Cost

A script that changes speed for a fee needs `--yes`.

## Review

An independent review read the seven changes and broke none. No existing test was changed.
