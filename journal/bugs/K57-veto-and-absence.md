# K57: With the veto on, an operator that starts with an empty disk can veto honest claims, and absent operators hold up deposits

Status: open
Tests: `an_absent_operator_holds_up_no_deposit_with_the_veto_on`

## How it shows

The first reviews listed it, from the project's own documents and journal.
With the veto at 1, and one operator accused by every sequencer, a deposit has no plan without that operator after 12 blocks. With the veto off it has one.
The Veto from an empty disk is reasoned, and no test shows it.
One that kept its disk can veto honest claims too: see [N68](N68-outage-vetoes-honest-claims.md) and [N69](N69-slow-start-vetoes-honest-claims.md).

## Cause

It judges a Claim without looking up how its lot was spent. The wait is the veto's price.

## What to try

Look that up first.
