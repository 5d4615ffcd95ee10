# U30: The test of twins failed once, with a transfer refused as overload

Component: sequencer and consensus
Status: fixed
Tests: `three_sequencers_run_as_twins` showed it, and N590's tests show its likely cause

## How it showed

In earlier runs of the whole suite. [N590](N590-a-halt-taken-for-overload.md) is the likeliest cause, and is fixed.

## What was tried

It passed both of two runs on a machine with a load of 45 to 180 on 24 cores, which is too few to rule it out. Reading the governor showed no other way for so light a load to be refused. Nothing was changed.

It has since passed all ten [repeats](../runs/repeats-under-rules-4.md) beside other load. We take N590's fix as its cure. The one failure left no record, so that is not proven.
