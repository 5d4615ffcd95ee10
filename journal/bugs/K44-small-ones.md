# K44: A Claim that its operator has cancelled costs its stake, but not its bond

Component: rules
Status: not a bug
Tests: `cancelling_a_claim_by_spending_its_receipts_costs_more_than_withholding_its_release`, `a_depositor_gets_back_what_an_advance_deducted_for_a_dearer_sweep_than_was_buried`, `a_node_whose_fast_clock_was_corrected_refuses_blocks_that_are_as_far_ahead`

This began as eight small faults. Three were fixed as [N208](N208-offers-that-can-only-lose.md) and [N209](N209-names-on-shared-threads.md), and three more below. Neither of the two that are left loses a coin or gives a wrong answer.

## An advance overcharged its Sweep's fee: fixed

An advance deducts the fee of the deposit's newest Sweep. If an older, cheaper one was buried instead, the lender kept the difference, and a lender with a coordinator's help could arrange that.

| option | why not |
| --- | --- |
| Deduct the least fee among the deposit's Sweeps | A first Sweep that failed stays possible for a week, so honest lenders would lose on every second try. It also misses a later, cheaper Sweep. |
| A new field in the deposit's row | That row is a leaf of the archive, so every old proof would need a second decoder. |
| **Keep the lender's fee in a table until the mint, and give the depositor all that is over** | |

The row's `paid` rises by the difference, so whoever reads it as what the depositor got, or the mint less it as what the lender earned, stays right. A dearer Sweep is still the lender's risk.
An advance that was made before the upgrade has no such fee on record, and is settled as it was priced.

## A corrected clock went on allowing blocks that were as far ahead: fixed

Ten hours after their fast clocks were corrected, sequencers still allowed a block that was an hour ahead. That was harmless while nothing hung on Quay's time. Now that requests expire, one cheating leader could have ended every request under way.

We had argued that a node can't tell a fast clock that was corrected from a right one that was wrongly stepped back. An independent review pointed out that it needn't.
Once Quay's time has agreed with its wall clock for ten minutes, a node whose monotonic clock is over 30 s ahead of both starts afresh from the wall clock, as a restart would.
If that was the wrong clock after all, the cure is the same as for a slow start: correct it, and restart one sequencer.

The first try counted a block as agreeing if it was up to 30 s old. A node that had started fast and was then stepped 5 s ahead took that step for the truth, and dropped its alarm. An older test caught it, and agreement is now within 2 s either way.

## A signal could be replayed: ended by expiry

A signed signal that had not landed stayed valid for ever, so a leader could keep one until its node had changed release. It now [expires](../replay-protection.md) like any other request.

## A cancelled Claim: not a bug

An operator can reserve a lot, cancel that by spending its own receipts, and claim the lot later. The Challenge kills the Claim and burns the stake, but Quay takes no bond, since it once approved a Release.
That is the documented rule: only a Claim with no approved Release is false. It must be, since an honest Release can be late.
So a cheat can hold a lot for just as long by withholding its Release, for the stake alone. Cancelling costs it the stake and the receipts' credit, as the test shows, and a bond on that would deter nothing. A second reader agreed, provided that a test showed it.

The eighth was that a starved sequencer's restart can stall Quay for seconds (reasoned). That costs only time, and was not tested.
