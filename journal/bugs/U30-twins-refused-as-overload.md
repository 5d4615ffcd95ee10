# U30: The test of twins failed once, with a transfer refused as overload

Status: open
Tests: none that is expected to fail; `three_sequencers_run_as_twins` showed it

## How it showed

In earlier runs of the whole suite. [N590](N590-a-halt-taken-for-overload.md) is the likeliest cause, and is fixed.

## What was tried

It passed both of two runs on a machine with a load of 45 to 180 on 24 cores, which is too few to rule it out. Reading the governor showed no other way for so light a load to be refused. Nothing was changed.
