# N197: A dropped payment that its user declined, or made another way, is sent by a later `pay --yes`

Component: wallet
Status: fixed
Tests: `no_cancelled_payment_can_be_mined_beside_whatever_is_paid_in_its_place`, `a_dropped_payment_is_neither_cancelled_by_the_next_nor_taken_for_it`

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

## Review

An independent tester reran the first case on real processes, and it passes. The TypeScript wallet was only read. **Two new faults showed at 355f5e7e**, each in 2 runs of 2, and neither before this fix. They are fixed, as [N172](N172-pay-anew-for-ever.md) and [N173](N173-psbt-stays-given-up.md):

- A reorg drops a payment and another that spends its change, and the user makes both anew. `status` then says for good of the second, "to make it, pay anew", since nothing can spend its coin. That invites paying twice.
- A PSBT that is broadcast again after a drop is sent, but stays given up. The next payment then fails, to say that someone has sent it. If Keelchain drops it once more, the next payment cancels it and says nothing.
