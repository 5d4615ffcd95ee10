# P75: Quay takes withdrawals for 40 seconds after losing Keelchain

Component: Sequencer and consensus
Status: fixed
Tests: `there_is_no_room_for_withdrawals_before_a_silent_keelchain_raises_the_alarm`, `an_outage_of_keelchain_excuses_no_room_only_once_enough_sequencers_report_it`

## How it showed

Five checks of the promises in a row cut every node off from Keelchain, and Quay went on confirming withdrawals for about 38 seconds. That is 19 blocks of a test, and under one real block.

## Cause

A sequencer [reported the stall](PC1-withdrawals-taken-while-blind.md) only once its alarm `keelchain_lost` had risen. That waits 30 seconds, so as to wake nobody for a restart, and is checked every 3. The report then waited 4 seconds for a burst of blocks to pass, though a silent node shows no burst, and 4 more to count.

## Fix

Each sequencer asks its Keelchain node for the tip every second, and reports as soon as it has had no answer for 3 seconds. The reports must still stand for 4 seconds, from more sequencers than can cheat. So the door shuts 6 to 8 seconds after the loss (derived).

The first test was seen to fail without that: the room lasted until the alarm.

## Cost

One small call a second for each sequencer. An outage of Keelchain itself now has withdrawals refused after about 7 seconds, where it took 38. The audit and the independent check called any such refusal a broken promise, since Keelchain was not ahead of Quay. They now allow it during an outage that the record shows, and for 4 seconds after.

## Weighed, and not built

A patience of two usual gaps between blocks would leave production at 30 seconds, where the delay does next to no harm. But the tests would then not be testing what we ship.
Leaders could hold withdrawals back while blind, and refuse nobody in a short outage. But one blind leader would then hold them for its whole turn.
