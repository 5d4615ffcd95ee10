# NR1: In an overload, each request of a busy account searches thousands of nonce runs

Component: rules
Status: fixed
Tests: `the_floor_of_expiries_changes_no_answer`

## How it showed

[At twice its capacity](../runs/several-machines.md#twice-the-capacity-that-the-same-machines-showed), Quay confirmed 84 to 92% as many transfers as at its capacity. These are milliseconds of three sequencers' CPU in 20 s, of about 95,000:

| | at the capacity | at twice it |
| --- | ---: | ---: |
| `admit_sized`, which holds the search for room | 684 | 3,631 |
| The search for runs to forget | 0 | 352 |
| Encoding nonces | 132 | 673 |

No other function rose by more than 720.

## Cause

A request that is turned away leaves a gap among its account's nonces, so the busiest accounts soon have their most of 8,192 runs. Each further request then counted the unexpired ones, to learn that there was no room. Each new run also searched them all for one to forget.
Doors, leaders and voters all do that, and the last two on the thread that every block waits for.

## Fix

An account's runs keep a floor under their expiries, in memory only. Until that has passed, neither search can find anything, and neither is made. The search for room also stops at the first spare run that it needs. No answer changes, so no rule does.

It saves about 3% of an overloaded sequencer's CPU (derived). One pair of runs showed no gain in what Quay confirms, and the new build was not profiled.

## What is left

A full account's row is still about 50 kB, which each block that writes it must copy and hash. Its requests that would begin another run are rejected until one expires. A sender that used a refused request's nonce again would leave no gap.
