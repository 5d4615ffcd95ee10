# K80: Not every scenario has been run on the final commit, nor a founded bridge at production's timeouts through power loss

Component: tests
Status: open
Tests: none yet

## How it shows

The first reviews listed it, from the project's own documents and journal.
[The last runs](../runs/scenarios-2027-01.md) say which scenarios were left out, and name three failures that were not traced. [The thirteenth check](../runs/promise-check-2027-01-m.md) names two more. [The planted bugs](../runs/planted-bugs-2027-01.md) are all caught, but not in one run on one commit.
Nine tests with deadlines failed once, at a load average of 180 to 350 on 32 cores: three each of `machines::` and `repayment::`, two of `wallet::mistakes::` and one of `audit::`. They were not traced.

## Cause

They take hours.

## What to try

Run them, and `scripts/plant-bugs`.

## Where it stands

Those runs were not reached.
