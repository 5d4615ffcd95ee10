# K57: With the veto on, absent operators hold up deposits

Component: rules
Status: open
Tests: `an_absent_operator_holds_up_no_deposit_with_the_veto_on` (expected to fail), `veto_on_it_looks_up_a_lots_spend_before_it_vetoes`

## How it shows

The first reviews listed it, from the project's own documents and journal.
With the veto at 1, and one operator accused by every sequencer, a deposit has no plan without that operator after 12 blocks. With the veto off it has one.
It was also reasoned that an operator with an empty disk can veto honest claims, and the second test showed it.
One that kept its disk can veto honest claims too: see [N68](N68-outage-vetoes-honest-claims.md) and [N69](N69-slow-start-vetoes-honest-claims.md).

## Cause

The wait is the veto's price.

The vetoer reads from each block only the spends of lots that its mirror holds, and an empty mirror holds none yet. So it could take a spent lot for unspent, and veto a claim that could only take back its stake.
It also judged by the genesis while it waited for its first snapshot, which was N69.

## Fix

Before it sends or shares a new Veto, it asks Keelchain whether the lot's spend is buried, and drops the Veto if so. The wait for deposits is not fixed.

## Cost

A new Veto waits for one more call, and for 5 s at most. If that fails, the Veto is sent.

## Review

An independent review, which ran nothing, tried the claim that the wait is the veto's price. It stands for a Sweep that the depositor takes no part in: any path that does without an absent honest operator lets the others and a captured Quay take the deposit.
A depositor who is online could guard it instead, by co-signing a Sweep into a lot whose key still includes the absent operator. That lot's graph would be signed on its return.
This is large, and if the operator never returned the lot would be frozen, where today the deposit is refunded. So it is a trade, and the bug stays open.

An independent tester read the look-up of spends, and ran nothing aimed at it. By reading, a review in which a newly condemned lot turns out spent sends no Veto at all. So captors who add a decoy on a spent output before every review could hold back real Vetoes for as long as they keep that up; this was not tried.

The vetoer now sends its other Vetoes in that same turn. That change follows from the reading above, and has no test of its own.

An independent tester read that change. A claim that only the second review condemns is vetoed with no look-up, but a ledger would have to move between the two reviews. That was not tried.

## Where it stands

No fix has been tried for the wait of deposits. The only one that we know of trades it for frozen lots.
