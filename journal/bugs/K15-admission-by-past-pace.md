# K15: Admission goes by the past pace of payouts, so withdrawals can be accepted and then be late

Component: operator
Status: fixed
Tests: `quay_takes_no_more_than_the_operators_have_the_coins_for`, `every_deadline_is_kept_in_a_long_overload_and_the_coins_stay_busy`, `coins_that_went_to_a_withdrawal_with_no_deadline_are_promised_to_nobody`, `the_room_is_what_the_coins_can_pay_and_a_liar_takes_away_only_its_own`, `and_one_after_a_third_outage_soon_after`, `unpaid_offers_never_narrow_the_timeout_path`, `a_flood_with_no_deadline_waits_behind_the_rest_and_raises_no_fee_and_is_paid_in_the_end`

## How it showed

In a test by the first reviews, the one operator is back after 8 blocks away, and a user then asks for 60 batches on two lanes. Quay accepted more than were paid in 2 hours.

## Cause

While nobody pays, Quay sets no limit, since a withdrawal is the only way onto the timeout path. It learnt that an operator was back only from mined Payouts.

## The first fix

In part. While nobody counts as paying, an operator's first offer brings back the least limit, a round and a half, for 12 blocks. That covers a return from an outage, a handover and bribes.
Each operator is believed that long once, until operators count as paying again. After that its offer brings the limit back for 2 blocks, in which an honest one's Payouts are mined. Such a retry happens once in 12 blocks, whoever offers.

## What that cost

Offers are free. So with no honest operator, each cheat can keep the queue short for 12 blocks: 39 of them for 468 blocks in all (derived). After that they can keep it short in 2 blocks of 12, for good. Withdrawals that fit are still confirmed, and reclaims make room.

## What that left

An operator that offered, got next to nothing mined, and is back within 12 blocks of a retry, its own or a cheat's, isn't believed until its Payouts are mined. A burst in that block is accepted and late. So is one while operators pay under half a round in 6 blocks for over 2 hours.

To Quay, that operator looks just like a cheat that offers and never pays. If Quay believed it every time, the cheat could keep the timeout path narrow for good. So one of the two must give, and coins come before time.

## Review

An independent tester brought an operator back after 8 blocks on real processes. Its first offer brought the limit back, and what Quay then accepted was paid in 2 blocks. When an operator offered and died, the limit was lifted again after 6 blocks. Cheats' offers were not played.

An independent review, which ran nothing, refuted the argument. Quay indeed can't tell the two operators apart, but it needs to only because one limit serves both withdrawals and the timeout path.
Keep the least limit for withdrawals at all times, and add a request that goes straight onto the timeout path, has no limit, waits behind withdrawals and names no deadline. No offer then needs to be believed, and no cheat can narrow that path.
It is a medium change, to the rules, the API and the wallets. During an outage a user past the limit would be refused, and have to choose that request. The limit would still be too high while operators pay less than it in 2 hours.

An independent tester read the retry, and ran nothing against it. Nothing was found beyond the costs above.

## Fix

As that review proposed: the least limit always applies, and [a request with no deadline](../partial-payouts.md#a-request-with-no-deadline) keeps the timeout path open. Admission no longer looks at offers.

## The last fix

That left admission going by past pace, so what Quay accepted as operators ran out of coins timed out. [Following what they have been paying](../deadlines-first.md) helped only from about 4 batches a block, and not against a burst.
Quay now also [counts the coins that operators report](../quotes.md#a-deadline-only-where-the-coins-are).

## Cost

A cheat's coins count like anyone's, and it needn't pay with them. The 2 hours then rest on the honest operator's own coins, as the trust table says ([K67](K67-honest-and-able.md)).
