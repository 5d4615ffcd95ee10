# U23: A stalling leader shrinks the budget

Component: sequencer and consensus
Status: fixed
Tests: `a_leader_that_stalls_has_nobody_turned_away_from_a_quay_with_room_to_spare`, `a_load_that_was_carried_is_stopped_too_if_the_stall_lasts_or_the_load_grows`

## How it showed

A review of the project's own documents and journal found it admitted there. In the first test a leader stalls for 5 s in each 20, at 15% of Quay's capacity, and 1,772 withdrawals were refused.

## Cause

A queue that grew through views with no block counted as an overload, unless the load was under a fixed, light one. The first budget is 70% of what blocks held lately, which is then nothing.

## Fix

The governor remembers the pace that Quay last carried promptly. For 10 s, a backlog that is within 1.5 times what that pace would leave says nothing. Three cheats in a row can stall for 7.2 s (derived).
The first late block ends the excuse, so blocks that come and are slow are judged as before.

We had meant to ask whether the lost views were all one leader's. But three cheats can lead in a row, and the pool would have to know who led.

## Cost

If machines that were keeping up are starved so suddenly that no block comes, refusals begin after 11 s and not 3. A flood on top of the stall is stopped as soon as before.
It was run only on the pool's model: no leader on real processes was made to stall.
