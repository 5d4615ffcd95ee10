# A few claimants for each lot

Figures marked *prototype* are from an independent review's throwaway build of 2212981f. The others in the table are derived.

## The problem

A lot's graph has a Take and a Challenge for each of 40 operators: 126 signatures, each made by all 40. One of those claims is ever used. Graphs were about a fifth of a crossing's CPU.

## Options

| claimants | signatures | saves, ms a crossing | repayments by Redeem | verdict |
| --- | ---: | ---: | --- | --- |
| All 40 | 126 | | None | As it was |
| None | 6 | 2.2 | All | The brief asks for claims that can be challenged |
| Four, in rotation | 18 | 2.0 (prototype) | 21 of 43 (prototype) | Too many Redeems |
| Eight, five of them those with the most credit | 30 | 1.8 | Not run | Picks the wrong five |
| **Eight in rotation for a lot that is at least an eighth full, and all for a smaller one** | 30 or 126 | Up to 1.8 | The aim is under a tenth of the coins | Chosen |

Rotation probably failed on small lots. Each operator had hundreds of full ones, but its credit seldom fits a full lot. The few lots that it does fit are new, and it was a claimant of one in ten.

## The design

Every present operator still signs every graph, and every operator of the roster still has its Redeem leaf. A lot that is at least an eighth full has eight claimants, in rotation among the sitting operators that have stake outputs. A smaller one has them all.
An absent operator keeps its turn, so that no accusation can take it away. An eighth is also what counts as a large deposit for Quay's own stake outputs.
A plan keeps the claimants of a signed rival, since the two share stake outputs. One that was never signed gives its turn up, so cheats that spoil plans can choose a lot's group. The harness founds its vault by the same rule, or the peak would hardly test it.

An operator takes the best lot that it can claim. It redeems only if it is short of coins, or its credit has fitted no such lot for 6 blocks. A bridge with eight operators or fewer, or with the veto on, is unchanged.

Cheats can so hold all eight Claims of a lot. They gain nothing: the honest operator redeems it, and a false Claim meets the same Challenge.

The report has `claimed_coins_share`, since `claims_reimbursed` counts Redeems too.

Since [changed](operator-cpu.md#the-changes): a small lot that follows a large one in its block has eight claimants too, and what a full lot leaves over waits up to 96 blocks.

## Measured

One run each, on a shared machine. In `outflow-all-up` and `outflow-one-away`, with ten operators, no repaid coin went by a Redeem, and the second paid 25.4 withdrawals a block against the first's 24.9. Both paid all that was asked.

`claim-storm` passed unchanged, and 96% of its one honest operator's coins followed a Claim. Its vault of 4,000 lots now has 32,000 Claims in all, where it had 160,000, and the cheats mined 31,857 of them. So few claimants also bound a storm.

## What an attack on paper found

An independent review found no loss, and no weaker trust row. Our first draft gave five of the eight Claims to the operators with the most credit. But those can already buy a full lot, and the credit has moved on by the time that the lot is buried.
That draft also waited 12 blocks before a Redeem, which would have broken the median of 20 blocks in `operator-gone`.
