# JL4: A maker can pass off an earlier swap as a new one

Component: wallet
Status: fixed
Tests: `a_maker_cannot_pass_off_an_earlier_swap_as_a_new_one`

An independent review found it by reading. A maker answers `swap in` with the lock of an earlier swap of that wallet's, whose note is still there. The command then follows that swap, prints `swapped` and succeeds.
With no note, the first run fails and a second does the same. No coins move, but a script would believe that they had.

## Cause

`Swapper::accept` returns at once for a lock that it has agreed to, with no check of the deal. `begin_in` notes the maker's lock before it is checked, and a second run resumes whatever swap has that lock.

## Fix

The order's note names the coin as well as the lock, and the command follows only the swap that has both. The coin is unspent, so no earlier swap has it. The test was seen to fail first.
