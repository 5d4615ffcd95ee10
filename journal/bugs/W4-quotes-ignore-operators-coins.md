# W4: A large withdrawal is quoted 1 block, and takes 18

Component: API and Rust client
Status: fixed
Tests: `what_operators_cant_front_waits_for_their_repayment_and_is_promised_nothing`, `a_withdrawal_of_more_than_operators_hold_takes_about_as_long_as_it_was_told`, `a_user_is_told_what_comes_first_and_is_asked_before_going_past_the_two_hours`, `no_report_widens_the_lanes_or_closes_the_timeout_path`, `an_idle_bridge_gets_no_report_and_a_payout_gets_one`

## How it showed

In an independent test, operators held 4,000 coins in all. A withdrawal of 5,000 was quoted 1 block and promised 12. Eight of its 20 parts took 15 to 18.

## Cause

Quotes went by the lanes alone. Quay didn't know what operators hold.

## Fix

Operators report their coins, and a quote [plays the coming blocks](../quotes.md#what-operators-can-pay) from those reports. It says what comes first and when the rest follows, and names no deadline that the coins can't meet. The wallets and `pay-batch` show that before they ask.

That Quay still took such a withdrawal, and it was then late, was [K15](K15-admission-by-past-pace.md).
