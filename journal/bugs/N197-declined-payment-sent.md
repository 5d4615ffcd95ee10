# N197: A dropped payment that its user declined, or made another way, is sent by a later `pay --yes`

Status: fixed
Tests: `a_payment_sends_no_dropped_one_and_spends_the_coin_of_one_that_is_given_up`, `a_payment_that_may_have_been_made_another_way_is_shown_and_never_sent`

## How it showed

An independent tester found it in the fix of [N148](N148-two-commands-one-txid.md), on real processes. A user said no when `status` offered to send a dropped payment, or paid its payee with `withdraw`. A later `pay --yes` to someone else sent it.

## Cause

A new payment sent dropped ones, and took its own `--yes` for consent. `status` kept no note of a "no", and `withdraw` didn't look.

## Fix

A new payment sends no other. It fails once, and gives the dropped one up, as a "no" to `status` does. So does a withdrawal to the same address.
A payment that is given up is never offered again. `status` shows it until a spend of its coins is buried. If someone else sends it, the next payment fails once to say so.

## Cost

After a new payment has failed, the dropped one must be made anew. A withdrawal to an address that has an unburied payment needs Keelchain's node.
The wallet can't know that a `send` on Quay, or another wallet, has paid the same person, so `status --yes` would still send that payment. No test answers "no", which needs a terminal; the tester's case does.
