# A quiet bridge: one Payout a block, few lots, and few blocks

[Few lots](stakes-from-fees.md) and [few blocks](resting.md) were built from the sketches below, and have their own entries. The problem's figures are an independent test's, of 2212981f.

## The problem

At a hundredth of the peak a crossing took 287 to 348 vbytes, against 106. A Payout paid 2.3 users, because Quay cuts six batches a block however few come. Every block with a deposit made a lot, of 15 coins on average. Idle, Quay made 1.7 blocks a second.

## The budget

The aim is 195 vbytes a crossing at 5 deposits and 10 withdrawals a block, which is 2,925 a block.

| part | vbytes a block |
| --- | ---: |
| Depositors' own transactions, and their inputs in the Sweep | 1,058 |
| The rest of the Sweep | 97 |
| Users' outputs | 430 |
| The rest of one Payout | 497 |
| Quay's commitment on Keelchain | up to 405 |
| Left for claims and for gathering lots | 438 |

A claim takes about 1,500, so there is room for one in five blocks, beside gathering.

## One Payout a block

| option | Payouts a block | paid in the next block | verdict |
| --- | ---: | --- | --- |
| Six batches a block | 4.3 | 90% | Before |
| One batch, cut at each Keelchain block | 1 | None | Every wait grows by a block |
| **An offer may add queued withdrawals to its batch** | about 1 | 99% | Chosen |
| No batches: an offer lists any withdrawals | about 1 | Nearly all | Not built. It rewrites lanes, splits and reclaims, and would save no more bytes |

While a usual block has 96 withdrawals or fewer, the first of a block is batched at once, and the newest batch *grows*. Its assigned operator sends `PayMore`, which names the last queued withdrawal that it pays. Quay appends the queue up to that one as it approves the Payout.
Naming the last, and not a count or a list, means that a stranger who withdraws and cancels can't have the others' offer refused.

A batch grows to 32 withdrawals, and within the limits of any batch and of its operator's turn. Quay cuts no other while all of the queue would fit. A busier bridge runs as before, since two of its batches wouldn't fit in one.

### Why nobody is paid twice

Each earlier attempt is then *outgrown*. It becomes a [partial Payout](partial-payouts.md), whose remainder is what was added since, so its baton fixes who is still owed on any branch.
Clients, the indexer and operators' books already knew partial Payouts, and needed no change. No stored row changed either: two new tables start empty.

- **Growth ends with Quay's next facts, whatever they say, and never resumes.** One row names the growing batch. The design had tested the batch instead: made at this height, never mined, last in its lane, no remainder. A reorg can make most of those true again, and can't bring back a deleted row.
- **An outgrown attempt has no padding**, which a second table records.
- **No seal is given for a draft whose txid is not the approved one.** Sequencers derive drafts afresh, so any such slip now refuses a seal, where it would have halted the bridge.

### What the operator does

It adds the queue once the mempool has its last Payout, if the newcomers' fees cover the replacement. Otherwise it waits for as many as would have made a batch.
If a second Payout would be cheaper, as when a user has attached a dear child, or if it lacks the coins, it sends `CloseBatch`, and Quay cuts another at once.

Our first version replaced an outgrown Payout at any price. A user could then attach a dear child just after an offer was approved, and set the operator's fee for nothing. Such a Payout is now left to be mined, and those who were just added wait a block.

The design had a timer of 2 seconds for that. It would have woken an idle Quay, and gains nothing against a dead operator or a cheat: the next batch goes to the same turn, and one that never offers could always hold the queue for a block.

Other replacements raise the rate by 2 units a vbyte, which would take 11 to 29 in ten steps. This one pays just the old fee and its own relay. Outgrown attempts don't count towards an operator's four a block.

The tariff charges a usual block's withdrawals for one Payout, or one for each 16, until that is six. A batch that stops for want of room has at least 16.

### A cheat's short attempt

The shortest Payout is 540 vbytes and the longest 1,873, and miners compare rates. The design accepted that. But the honest bid reaches its ceiling only in the last block, so a cheat that took that block with a short Payout would have halved the price of making a batch late, as in [N611](bugs/N611-tiny-parts-in-the-last-blocks.md).

Padding would undo the saving. But only one outgrown Payout can be mined, since all that follows it is whole or padded. So while one is a rival, a bid that is being kept out reaches the ceiling a block sooner, and the briber must still match that ceiling once.
The cost is that a miner who extorts such a batch gets each rung a block sooner. The ceiling is the same.

### Results

`scenarios/young.toml` on seed 6301, one run each on a shared machine. All three passed the audit, and paid 494 withdrawals.

| | Payouts | users a Payout | Payouts' vbytes | vbytes a crossing | median fee, units | paid in the next block | Payouts' fees to miners, coins | operators' income, coins |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Before, at 6fc0f8ba | 221 | 2.2 | 131,079 | 363.0 | 8,574 | 90.1% | 0.0144 | 0.058 |
| Growing only where a batch would have been cut | 42 | 11.8 | 42,116 | 225.0 | 5,320 | 89.7% | 0.0048 | 0.054 |
| **Growing at once** | 43 | 11.5 | 42,613 | 224.8 | 5,320 | 99.2% | 0.0068 | 0.052 |

    cargo run --release -- bench scenarios/young.toml --seed 6301

We expected growing at once to cost 6 vbytes a crossing, since a block that comes during a replacement leaves a remainder, which needs a Payout of its own. It cost one Payout in 43, and 400 units a user in fees.
The second row is the third with `least_batch` always a sixth of a block, and an operator that always waits for that many.

The target of 195 is missed by this change alone, and took [saving up](saving-up.md) too. Of the 164,000 vbytes, 43,000 are Payouts, 53,000 deposits and Sweeps, 20,000 Quay's commitments, 30,000 claims with their stake branches, and 19,000 the rest.

These passed unchanged on seed 6302, one run each, alone on 32 cores. The bank runs were at d28d9c9c with this change, and the others at 04db97c6.

| scenario | vbytes a crossing | longest wait, blocks |
| --- | ---: | ---: |
| `bank-run` | 50.7 | 3 |
| `bank-run-one-honest` | 51.4 | 4 |
| `thin-capital` | 104.4 | 3 |
| `bribed-miners` | 225.1 | 2 |

We first started four clusters together on that machine, which overloaded it. The peak collapsed both before and after (372 and 380 vbytes a crossing), `bribed-miners` failed with a wait of 14 blocks, and `thin-capital` ran out of time.
So the peak has no valid comparison.

### Checks

In the simulation, a cheat that holds a sealed Payout now also grows its batch, so that what it holds is short. In the search, half of the games from 4,000 on have withdrawals that come one after another, and the adversary keeps every size of Payout.

At 04db97c6, the simulation's seeds 6,300,000 to 6,309,999 were clean. A batch grew in 1,121 of them, an outgrown Payout was mined in 536, and an operator closed a batch in only 2.

| planted bug | found by | how |
| --- | --- | --- |
| `pay-an-outgrown-payout-again-in-the-simulation` | the simulation, in at least 4 of 12 seeds | A withdrawal of 0.645 coin got 1.29 |
| `pay-an-outgrown-payout-again` | the search, in game 4,000 | An operator fronted 153 coins, and earned 122 |
| `overlook-an-outgrown-rival` | a test of the price of lateness | It fell to 0.49 coin, from over 0.8 |

### What it leaves open

| bug | now |
| --- | --- |
| [N841](bugs/N841-a-slow-offer-misses-the-block-that-stands.md) | Its test passes. It remains above 96 withdrawals a block |
| [N540](bugs/N540-offers-in-every-lane.md) | Untouched: it needs every lane to hold a late batch, and those don't grow |
| [N878](bugs/N878-late-batches-take-the-coins.md) | Untouched. A poor operator's one coin now serves a whole quiet block, but the fee reserve and lost races remain |
| [N2406](bugs/N2406-late-after-a-replacement-and-reorgs.md) | Untouched: a reorg still leaves several batches in one lane |

An offer that lists any withdrawals might cure N540, and lost races. It can't cure the fee reserve, or version 3's one unmined Payout a lane, which is N2406 (reasoned).

## Few lots

Migration already gathers 16 lots of under 1.95 coins that have the same signers. Raise that to half a full lot, count small lots over all sets of signers, and move any set that has two. No deposit waits for it, or shares its Sweep.
Operators need small lots for their leftover credit, so gather only the excess over one for each operator. With 40 operators that is more than the target's margin of 20.
Each gathered lot costs 58 vbytes, or 365 if one of its signers is away. Credit that fits no lot is cashed and withdrawn, as its owner can do today.

## Few blocks

A leader makes an empty block every 0.6 s only so that the others don't time it out. With [request streams](request-streams.md), every sequencer knows whether anything waits. So each stretches the engine's timeout to 12 s while no request, Keelchain block or deadline does, and the leader makes a block every 10 s.
That is a seventeenth of today's. A request on a quiet Quay is proposed at once, as now. Ten seconds keeps clients' test for a halt, which is 30 s with no block, and proofs of expiry.
A leader that died silently meanwhile costs the first request one timeout, 1.2 s.

## What an attack on paper found

**An independent review refuted the first draft three times.** It let any young, unmined batch grow, and remainders too. The design above has the mends.

| attack | result |
| --- | --- |
| Ask for an earlier attempt's seal after the batch has grown. Sequencers derive it afresh, now with padding. | A seal on a txid that Quay never approved, so the bridge halts |
| A reorg of one block lets a batch grow behind a successor that is sealed already | The same, with no cheat |
| A remainder grows, and a reorg mines the attempt that had none | A user is marked paid, and gets nothing |
| The assigned cheat adds a withdrawal just before each rival's offer | Honest Payouts are kept out |

It also found that stopping an idle Quay's timeouts would leave a dead leader in place, that gathering was counted for each set of signers, and that cheats could ask for splits of lots without end.
