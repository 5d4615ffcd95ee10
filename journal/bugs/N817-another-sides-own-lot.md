# N817: A lot that the abandoned side both made and gave away is not charged for

Status: open
Tests: `so_is_its_take_of_a_lot_that_it_made_itself` (expected to fail)

## How it shows

An independent review found it. That side of a fork mints a deposit of 8 coins. An operator fronts 8 there, and takes the new lot. The refounding mints the deposit and credits the Payout, and the bonds lose 8 coins.

## Cause

No state lists or mourns that lot, so it is never traced. If the side still lists it, `charge_takes` takes its spend for one that the kept state has settled.

## What to try

Trace the lots of every Sweep that is minted for, and count a Take as settled only if the kept state's `settled` has it. That list goes back only 72 blocks, so older ones need the archive, as [N750](N750-refounding-forgets-the-archive.md) does.
