# N817: A lot that the abandoned side both made and gave away is not charged for

Component: founding and recovery
Status: fixed
Tests: `so_is_its_take_of_a_lot_that_it_made_itself`, `a_lot_that_another_side_made_is_charged_for_whether_or_not_it_still_lists_it`

## How it shows

An independent review found it. That side of a fork mints a deposit of 8 coins. An operator fronts 8 there, and takes the new lot. The refounding mints the deposit and credits the Payout, and the bonds lose 8 coins.

## Cause

No state lists or mourns that lot, so it is never traced. If the side still lists it, `charge_takes` takes its spend for one that the kept state has settled.

## Fix

The lots of each Sweep that the kept state missed are traced. We had thought that it would take the archive to tell which Takes that state had settled. It doesn't: a state that never minted for a Sweep has settled no spend of its lots.
If some operator didn't sign such a lot, no state may know its script, so it is known as that Sweep's output.
