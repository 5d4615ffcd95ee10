# S7: `status`, `doctor` and `/health` can say that all is well when it isn't

Component: operating and upgrading
Status: fixed
Tests: `it_reports_a_relays_missing_certificate`, `it_reports_a_relays_missing_database_and_webhook_secret`, `an_expired_certificate_raises_an_alarm_until_it_is_renewed`, `a_relay_whose_keelchain_node_is_down_raises_an_alarm`, `a_withdrawal_that_nobody_pays_is_a_concern`, `so_is_a_stolen_lot`

## How it showed

The first reviews showed four cases: a withdrawal unpaid until it can be reclaimed; an expired certificate; a relay whose Keelchain node is down; and a relay that lacks its database or certificate files.

## Cause

None of these was looked at.

## Fix

- `status` fails once withdrawals have waited 12 blocks with no Payout, by Quay's proven row. It also fails if an operator or a relay shows a stolen lot or a rogue seal, as `quay_alarm` in its `/health`.
- A node raises `certificate_expiring` when the certificate that it serves is not valid, or is in the last tenth of its life and has under three days left.
- A relay raises `keelchain_lost` as other nodes do.
- `doctor` loads the certificate and checks its dates, connects to `index_url`, and reads each webhook's settings with the relay's own code.

## Cost

`status` goes by the count that quotes use, so it shares [K42](K42-quotes-warn-wrongly.md): the concern stands until the next Payout, and Payouts of other withdrawals hide one that waits.
One more dependency, `x509-parser`, reads the dates. Only the node's own certificate is checked, not the rest of its chain.

## Review

An independent tester reran the script that first showed it, and all four cases are now reported, as is a Keelchain node that hangs. `doctor` still passes a relay whose SQLite index is so damaged that it can't start, and a node that is replaying old blocks still says that it is well (see H3). The report of a stolen lot was only read.
