# N882: In one simulated history, operators pay for migrations without end

Component: rules
Status: fixed
Tests: `a_migration_that_miners_leave_out_is_replaced_by_one_that_pays_more`, `its_lots_rest_only_once_the_highest_rate_has_been_left_out`

## How it shows

Two cheating operators leave, two others join, and a sequencer cheats. At block 2,282 lot 1 is still migrating, under plan 853.
Operators pay up to four migration fees every 14 blocks. Each comes back as a mint, less its Sweep's fee, and leaves one more small lot. No user's coin was lost.

## Cause

The trace shows that the migrations are signed and sent, but not mined. After 12 blocks a plain Sweep spends the same fee, and that one is mined. For example, plan 839 is sent in block 2,242, plan 842 follows in 2,254, and the fee is minted in 2,260.

The seed passes once `PinSweeps` is taken from its cheats. The rest is by reading. The `PinSweeps` cheat pays miners to leave out one Sweep of each deposit. A deposit gets through on its second Sweep. A migration gets no second Sweep: its lots cool down, and its next try has a new fee, which the cheat holds back again.

## Fix

The same as for [N881](N881-every-escape-vetoed.md). Seed 3009952 now passes.
