# K42: A quote's warning that nobody pays can be missing or false

Status: open
Tests: `a_quote_warns_the_first_user_of_a_bridge_whose_operators_are_gone`, `a_quote_stops_warning_once_the_operators_are_back`

## How it shows

The first reviews listed it, from the project's own documents and journal.
A day after the operators of an idle bridge have gone, there is no warning. After an outage it still stands 36 blocks after they are back, though the next withdrawal is paid at once.
One cheat can also hide it (reasoned).

## Cause

It goes by blocks since the last Payout.

## What to try

Go by the oldest unpaid withdrawal, and by when operators were last heard. Nothing has been tried. Idle operators send Quay nothing, so both tests need a new rule under which they do.
Such a sign of life must not be all that lifts the warning: a cheat can give it, and so can an operator that has no coins.
