# A few claimants for each lot

**Status: designed, and not built.** Figures marked *prototype* are from an independent review's throwaway build of 2212981f. The others are derived.

## The problem

A lot's graph has a Take and a Challenge for each of 40 operators: 126 signatures, each made by all 40. One of those claims is ever used. Graphs were about a fifth of a crossing's CPU.

## Options

| claimants | signatures | saves, ms a crossing | repayments by Redeem | verdict |
| --- | ---: | ---: | --- | --- |
| All 40 | 126 | | None | Today |
| None | 6 | 2.2 | All | The brief asks for claims that can be challenged |
| Four, in rotation | 18 | 2.0 (prototype) | 21 of 43 (prototype) | Too many Redeems |
| **Eight, chosen by need, and operators prefer to wait for a claim** | 30 | 1.8 | To be measured; the aim is under a tenth of the coins | Chosen |

Rotation probably failed on small lots. Each operator had hundreds of full ones, but its credit seldom fits a full lot. The few lots that it does fit are new, and it was a claimant of one in ten.

## The design

Every present operator still signs every graph, and every operator of the roster still has its Redeem leaf. Only the claimants change:

1. Up to five are the present operators with the most credit that no claim holds yet, counting their unburied Payouts.
2. The rest are the next in rotation, so that every operator holds Claims on old lots.

An operator takes the best lot that it can claim. It redeems only if it is short of coins, or its credit has fitted no such lot for 12 blocks. A bridge with eight operators or fewer, or with the veto on, is unchanged.

Cheats can hold all eight Claims of a lot, by paying withdrawals. They gain nothing: the honest operator redeems it, and a false Claim meets the same Challenge.
Operators also need a fifth of today's stake outputs.

The report gains `claimed_coins_share`, since `claims_reimbursed` counts Redeems too. If the peak stays under 0.9, give lots under half the full size every claimant before trying anything cleverer.
