# K50: Nine dishonest sequencers can have running operators front a mint whose Sweep is mined, but is then lost in a reorg

Component: operator
Status: open
Tests: `nor_one_whose_sweep_is_mined_but_not_buried` (expected to fail), `no_operator_fronts_a_mint_that_it_has_yet_to_check`

## How it shows

Quay makes up five blocks, and buries a Sweep that was never sent. An operator offered to front that mint's withdrawal, and found the lie five blocks later.
They can also seat an attester, or eject the honest operator and take later deposits (reasoned).

## Cause

An operator fronts from a state whose facts it has yet to check.

## Fix

It fronts nothing while Quay has buried a spend that its own view doesn't show. That raises no alarm, and ends as soon as the view shows the spend. It fronted only with Quay's buried block in its view, so an honest Quay never stops it this way,
but for the look-up of spends that are older than the view.

## Cost

An operator fronts nothing while it looks up a spend that is older than its view.

## What remains

Captors can call a Sweep buried as soon as it is mined. If a reorg then takes it and its deposit is double-spent, what was fronted is lost. Fronting only from the checked state would end that.
It wasn't done, since on a slow link the view is always behind Quay, so that the checked state would seldom advance, and payouts would be late with no cheat at all.
The seating of an attester and the false ejection, with the veto off, are as they were.

## Review

An independent tester ran a loaded bridge with the veto off, through a loss of Keelchain, reorgs up to 5 deep and mixed faults. Every operator mended, and no withdrawal was late within the promise. The false mint itself was only read, and no way past the new check was found beyond what remains above.

## Where it stands

No fix has been tried for what remains. Fronting only from the checked state was weighed, and not built.
