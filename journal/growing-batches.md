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

While a batch is unmined, under 32 withdrawals long and no older than its peers may be, its assigned operator may offer a Payout of the whole batch and the front of the queue. Quay appends those withdrawals as it approves the offer.
Every earlier attempt at the batch thereby becomes a [partial Payout](partial-payouts.md), whose remainder is what was added since. Nobody is paid twice, by the same argument: each attempt's baton fixes who is still owed, and a txid fixes its ancestors.
If a shorter attempt is mined, its remainder is payable from its baton, and may grow in turn.

Quay cuts no small batch while one can grow, but it still cuts the queue at each Keelchain block, and after 2 seconds with no such offer. So an operator that is dead or poor delays nobody.

- **Fees.** A replacement must add 1 unit for each of its vbytes. Ten replacements cost about 2,700 units more than the bytes alone, where four more Payouts cost 25,000.
- **A cheat's short attempt.** One that was approved when the batch had one user is 540 vbytes, and the longest is 1,873. So outbidding it costs at most 3.5 times what the cheat bid. If it is mined, the rest wait one block, and every attempt on the new baton covers them all.
- **Limits.** An offer that adds a withdrawal doesn't count towards an operator's four attempts a block. The bound of 32 bounds those.

## Few lots

Migration already gathers 16 lots of under 1.95 coins. Raise that to half a full lot. Then at most about 20 lots are small, and the others are at least half full. No deposit waits for it, or shares its Sweep.
Each gathered lot costs 58 vbytes, or 365 if one of its signers is away, so gather those last.

Credit that fits no lot is repaid by asking for a migration that splits a lot at exactly that credit.

## Few blocks

A leader makes an empty block every 0.6 s only so that the others don't time it out. With [request streams](request-streams.md), every sequencer knows whether anything waits. So each stops the engine's timeouts while nothing does, and the leader makes a block every 10 s.
That is a seventeenth of today's. A request on a quiet Quay is proposed at once, as now. Ten seconds keeps clients' test for a halt, which is 30 s with no block, and proofs of expiry.
A leader that died silently meanwhile costs the first request one timeout, 1.2 s.
