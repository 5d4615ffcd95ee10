# K42: While some operator answers heartbeats, a quote's warning that nobody pays can be missing or false

Component: operator
Status: fixed
Tests: `so_is_one_that_waits_while_others_are_paid_unless_it_has_no_deadline`, `a_quote_stops_warning_once_operators_that_answered_throughout_would_pay_again`, `a_quote_warns_the_first_user_of_a_bridge_whose_operators_are_gone`, `a_quote_stops_warning_once_the_operators_are_back`, `no_quote_warns_on_a_cheats_word_or_while_an_operator_is_at_work`, `operators_that_were_there_and_paid_nothing_lift_no_warning_by_going_and_coming`, `a_wallet_is_warned_while_an_idle_bridges_operators_are_down`

## How it showed

The first reviews listed it, from the project's own documents and journal.
A day after the operators of an idle bridge had gone, there was no warning. After an outage it still stood 36 blocks after they were back, though the next withdrawal was paid at once.

## Cause

It went only by how long withdrawals had waited since the last Payout.

## Fix

Quay already knows who is down: sequencers accuse an operator that misses their heartbeats, and it asks to return. So no new request is needed.
Both quotes warn once every sitting operator has been suspended for 4 blocks, which takes more accusers than can cheat. An operator that is at work returns after one.

When one returns, and nothing waits any more, the blocks in which all were suspended stop counting as a wait. Those in which one was there still count, so neither a cheat nor an operator with no coins lifts a warning by going and coming.

## Cost

Three more numbers in the row `delays`, so its format changed. An operator that is back from a real outage with no coins lifts the warning, until a withdrawal has waited 4 blocks.

## What remains

An operator that answers heartbeats may not pay, and one that didn't pay may do so now. No fix seems possible on an idle bridge: a cheat can send whatever an honest operator sends before there is a withdrawal to pay.
A trial withdrawal wouldn't tell them apart, since a cheat can pay that one.

## Review

An independent tester read the fix and found no fault. It did not run this case.

## The second fix: say what is known

The argument above was right that nobody can tell, and wrong to conclude that nothing could be fixed. The fault was a field with two values for a question with three answers.
`operators_paying` and `operators_signing` are now true only if such work was mined in the last 6 blocks, false only while work waits or every operator is down, and otherwise null.
Quotes also give the blocks since the last Payout or Sweep, and in how many of them somebody waited. `expected_blocks` no longer counts a wait that has ended.

Keeping the two booleans beside new fields would have broken no program, but every one that read them would still be told that an idle bridge with no working operator is paying.
The cost is that a program which tests the field for truth now sees an idle bridge as a doubtful one.

## The third fix: `status`

It went by the blocks since any Payout, so operators that paid small withdrawals hid a large one that they didn't. It now reads each lane's newest batch, with proofs, and fails once a withdrawal with a deadline has waited 12 blocks there.
The first test was seen to fail before that. On real processes, `status` now reports 240 coins that operators of 200 leave unpaid amid small ones. It costs about 190 more rows on an idle bridge, and 950 at most.

A quote still says that operators are paying in that case, which is true. That they lack the coins for its amount is [K15](K15-admission-by-past-pace.md).
