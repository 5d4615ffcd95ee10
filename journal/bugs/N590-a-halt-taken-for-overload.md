# N590: Quay takes the backlog of a halt for overload

Status: fixed
Tests: `nor_does_a_halt_after_which_the_first_views_fail`, `it_works_with_three_down_halts_with_four_and_resumes`

## How it showed

In the first whole run of the tests with [one budget](../one-budget.md), Quay refused a transfer as overloaded at 500 a second, in a test that halts it for five seconds.

## Cause

By reading: the governor goes by how long the oldest request has waited, and that took in the halt. If the first second after it brought no block, as when the next leaders are down, the budget fell to its least.

## Fix

After three seconds in which no view has ended, waits count from the next view's end. Quay then has the three seconds that it has after any loss of leaders.
