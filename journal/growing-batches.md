# A quiet bridge: one Payout a block, few lots, and few blocks

**Status: designed, and not built.** The measurements are an independent test's, of 2212981f. The rest is derived.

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
| Six batches a block | 4.3 | Nearly all | Today |
| One batch, cut at each Keelchain block | 1 | None | Every wait grows by a block |
| **An offer may add queued withdrawals to its batch** | about 1 | Nearly all | Chosen |
| No batches: an offer lists any withdrawals | about 1 | Nearly all | Rewrites lanes, splits and reclaims. Try it only if this one misses. |

In the Keelchain block in which a batch was made, its assigned operator may offer a Payout of the whole batch and the front of the queue. The offer says how many withdrawals it pays, and Quay appends them as it approves it.
Only the last batch of a lane grows, to 32 withdrawals at most, and never once it has had a mined attempt. Refills, split batches, escape batches and remainders never grow, and the ages of all must fit one batch.

Every earlier attempt thereby becomes a [partial Payout](partial-payouts.md), whose remainder is what was added since. So each attempt stores whom it pays, and its padding, when it is approved, and **a seal is refused for any draft whose txid is not the approved one**.
Nobody is paid twice, since each attempt's baton fixes who is still owed, and a txid fixes its ancestors.

The tariff must follow: it charges for six Payouts a block, which would leave the median fee at about 8,100 units against a target of 5,500. Charging for one gives about 5,000.

Quay cuts no small batch while one can grow, but it still cuts the queue at each Keelchain block, and after 2 seconds with no such offer. So an operator that is dead or poor delays nobody.

- **Fees.** A replacement must add 1 unit for each of its vbytes. Ten replacements cost about 2,700 units more than the bytes alone, where four more Payouts cost 25,000. Thirty-one would cost 21,000, so later ones wait for several users.
- **A cheat's short attempt.** One that was approved when the batch had one user is 540 vbytes, and the longest is 1,873. So outbidding it costs at most 3.5 times what the cheat bid. If it is mined, the rest wait one block, and every attempt on the new baton covers them all.
- **Limits.** An offer that adds a withdrawal doesn't count towards an operator's four attempts a block. The bound of 32 bounds those.

## Few lots

Migration already gathers 16 lots of under 1.95 coins that have the same signers. Raise that to half a full lot, count small lots over all sets of signers, and move any set that has two. No deposit waits for it, or shares its Sweep.
Operators need small lots for their leftover credit, so gather only the excess over one for each operator. With 40 operators that is more than the target's margin of 20.
Each gathered lot costs 58 vbytes, or 365 if one of its signers is away. Credit that fits no lot is cashed and withdrawn, as its owner can do today.

## Few blocks

A leader makes an empty block every 0.6 s only so that the others don't time it out. With [request streams](request-streams.md), every sequencer knows whether anything waits. So each stretches the engine's timeout to 12 s while no request, Keelchain block or deadline does, and the leader makes a block every 10 s.
That is a seventeenth of today's. A request on a quiet Quay is proposed at once, as now. Ten seconds keeps clients' test for a halt, which is 30 s with no block, and proofs of expiry.
A leader that died silently meanwhile costs the first request one timeout, 1.2 s.

## What an attack on paper found

**An independent review refuted the first draft three times.** It let any young, unmined batch grow, and remainders too. The design above has the mends, which nobody has attacked yet.

| attack | result |
| --- | --- |
| Ask for an earlier attempt's seal after the batch has grown. Sequencers derive it afresh, now with padding. | A seal on a txid that Quay never approved, so the bridge halts |
| A reorg of one block lets a batch grow behind a successor that is sealed already | The same, with no cheat |
| A remainder grows, and a reorg mines the attempt that had none | A user is marked paid, and gets nothing |
| The assigned cheat adds a withdrawal just before each rival's offer | Honest Payouts are kept out |

It also found that stopping an idle Quay's timeouts would leave a dead leader in place, that gathering was counted for each set of signers, and that cheats could ask for splits of lots without end.

The budget leaves only about 30 vbytes a block, and this design doesn't touch N540, N841 or N878. So the larger design, in which an offer lists any withdrawals, may be needed after all. Put both through the search before choosing.
