# N895: Operators that return after a flood pay nothing until they have replayed it

Component: tests
Status: open
Tests: none, since it takes ten minutes of flood; `ferry bench scenarios/check/away-past-history.toml` shows it

## How it shows

Three operators of four are away while 2.4 million transfers are offered, and the fourth dies 7 blocks after they return. They took 85 s to catch up, which is 21 of that scenario's 4-second blocks.
So 146 withdrawals of 6,829 were late, the slowest taking 15 blocks. All were paid. In an earlier run, whose nodes were starved of CPU, 889 were late, and 510 of those were reclaimed. Both were of `d5af2fae`, on a crowded machine.

## Cause

The scenario was written when sequencers kept 256 MiB of blocks, and expects the operators to take a snapshot. Since [H3](H3-operator-away.md) sequencers keep 16 GiB, and an operator executes all that any of them holds, so that it need trust nobody.
Here that went at about 28,000 requests a second. At that pace, missing two real hours would take 200 million requests, which is more than 16 GiB holds (derived).

## What to try

Pay from a snapshot, [in quarantine](../unchecked-states.md), while the missed blocks are replayed beside it.

That was not built. At 71af2dfb the scenario still failed, with 42 withdrawals one block late.

## Where it stands

No fix has been tried. It was read again on 2027-01-09, and no cure was built.
