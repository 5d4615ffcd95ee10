# Late Challenges

## The problem

A Challenge's fee is its claim's stake, fixed when the lot is made. We said that operators bump late ones, and priced a theft at 950 lots. An independent review stole three lots
for 112 coins by raising the mempool's floor, and one for 0.5 coin by paying the miner. The bump had one coin of 0.05, which can't raise the rate of a stake over 0.089, and it
was never tried while the Challenge's own rate looked high enough. [The floor is mended](keelchain-fee-market.md#a-floor-that-nobody-paid), but a real mempool is not ours to mend.

## What to bid

| option | why not, or why |
| --- | --- |
| The going rate, or the floor | A bribe, a pin and a cycled child show in neither. |
| A case for each: read the side payment, price the pin | We did that for Payouts. A real miner doesn't publish its bribes. |
| 110% of the Challenge's own rate, once it is very late | It passes the review's tests, and loses to a bribe of three stakes. |
| **The market's price, or else doublings that reach a ceiling with a third of the window left** | It needn't know why it is being left out. |

`params::Bidding` is that rule, and Releases use it too. Whole doublings keep a Release within the 32 that Quay approves. They overpay by twice at most.

It rises eightfold a block at most. Without that, the simulation (`--replacing`, seed 514) had operators return at an Escape's deadline, lose one block to a reorg, and pay 3.56 coins into
empty blocks. So one that first sees a claim with under 11 blocks left may not reach its ceiling in time.

A Challenge stays in the mempool when its child is cycled out, and the child is sent again in each round. Whoever replaces it must pay its fee, so cycling is a bribe by another name.

## How much

A tenth of the lot, held for 36 blocks, makes bribing cost 3.6 lots. A higher ceiling would give miners more reason to wait for it.

Our first version had only that share, so lots under 10 coins were lost to the review's floor: a Challenge is 139 vbytes whatever it guards. The ceiling is now 2 coins at least.
That has a price. Under such a floor, each false claim on a tiny lot costs the cheat 0.0014 coin, besides its bond, and costs an operator a coin.

With the second lock, or when Quay approved the claim, no lot is at risk, and the ceiling is 0.025. Otherwise bribed miners could milk operators for Challenges that guard nothing.

## Small lots

That price had no bound. A cheat could claim lots of 0.01 coin until the operator's wallet was empty, and then claim the large ones. In `claims_on_tiny_lots_leave_an_operator_enough_for_the_large_ones`,
60 such claims took 37 of an operator's 40 coins, and it then failed to save three lots of 500.

| option | why not, or why |
| --- | --- |
| Never pay more than the lot is worth | Lots of one coin drain it as fast, and the smallest are lost to the first such floor |
| A limit for each cheat | There can be 39 of them |
| A limit for each day | An ejected cheat can go on claiming, so the wallet lasts some days more |
| **One limit on all that is paid beyond lots' tenths** | Chosen: `bump_extra_max_units`, 100 coins. A restart renews it, so its owner decides |

An operator now loses at most that and a tenth of what it saves, or 0.025 coin a claim. With the limit scaled to 10 coins, that test costs it 11.3, and the large lots are saved. An offer counts from when it is signed,
and is given back if another operator's child is buried instead, so one claim uses up one operator's limit. Past the limit, a lot whose tenth doesn't pass the floor can be stolen: under about 10 coins at this floor.

### It can pay

We looked for a cure again, and found no simple one. All of this is derived, for the hostile floor, where a Challenge with its child costs 1.06 coins.

A cheat makes tiny lots by depositing, and is minted what it puts in. About 95 claims on them use up one operator's limit, for 0.0014 coin each. With the floor's 112 coins and a bond of 10, emptying all 40 limits costs about 128 coins.
It then takes every lot under 10 coins, and can have made those itself too. **So the attack pays from about 14 such lots.**

| option | why not |
| --- | --- |
| Repay the operator from the stake | The stake is the Challenge's own fee, and is a seven-hundredth of the cost. |
| Or from the bond | Its 9 coins pay for 8 Challenges, and an ejected cheat goes on claiming. |
| No limit, or one lot's value for each | A thousand claims empty a wallet, and then the large lots go. |
| A stake of 2 coins on every lot | Each deposit of 0.001 coin would tie up 80 coins of operators' seeds, and a floor four times as high costs only 450 coins. |
| No lots under 10 coins | A smaller deposit would be refunded whenever the bridge is quiet. |

The cause is that the floor is paid once, and the defence once for each claim. The cure would be one Challenge that ends all of an operator's claims, as when each Take depends on one output of collateral.
That is a different graph. The second lock makes it needless, and is on by default.

## Which coins

| option | why not, or why |
| --- | --- |
| The float | A thief can withdraw all of it first. And a child that is held back can get its signer barred, if its coin later funds a Payout. |
| Larger petty coins | Every small coin would stop funding Payouts. |
| A script of its own for a reserve | Clean, but every wallet, view and audit would need to learn it. |
| **Coins of one exact value, and then the float** | A scan finds them with no disk and no Quay. Float that funds a child is noted on Quay, as for any payment to oneself, but the child doesn't wait for that. |

The float is used only after a third of the window. In a storm many Challenges are briefly late behind one another, and tying up the float for them would stop Payouts.

Making up the reserve has no deadline. One version did it at once, at the hostile floor's rate, and wasted 8 coins; a payment to oneself now costs a full stake at most.

## What was measured

In memory, with production's timeouts, the second lock off and **one** operator with 1,000 coins (`crates/roles/operator/tests/attacks/late.rs`). The window is 108 blocks.

| attack | blocks to spare | the operator paid, in coins |
| --- | ---: | ---: |
| 60 claims on lots of 0.01 to 500, under a floor of 361,524 | 63 | 62.8 |
| a bribe of 1 coin in every block, on a lot of 500 | 56 | 0.78 |
| of 10 | 42 | 12.5 |
| of 45 | 35 | 50 |
| of 52 | **never mined** | 0 |

A cheat that cycled the child out before every block spent 92 of its 100 coins in 67 blocks, and then lost.

In real processes, on 8 cores, with Keelchain's favour for paying callers off:

| scenario, on seed 1 | false claims | least slack, in blocks | longest withdrawal |
| --- | ---: | ---: | ---: |
| `claim-storm` | 156,848 | 20 of 23 | 6 |
| the same, with the second lock off | 156,719 | 13 of 23 | 5 |
| `long-squeeze` | 2,000 | 107 of 107 | 5 |
| the same, on seed 2 | 2,000 | 107 of 107 | 6 |
| on seed 3 | 2,000 | 106 of 107 | 6 |
| `crates/roles/operator/scenarios/outbid-challenges.toml`, where only children save the small lots | 26 | 9 of 23 | |

## Searching for a cheaper way

The fuzz target `starving` takes the version, size and open outputs of each transaction of the graph, and lets an attacker build floods, families, pins and replacements against it in a small
mempool. It fails if a missed block wasn't paid for. From random inputs it starves a Challenge under the old floor after 130 (and breaks its two invariants after 1 and 11), and finds the pin on a Sweep's old anchor after 129.
Under the sound floor, 60,000 found nothing, and nor did 41,130 under libFuzzer.

Its first price was a whole block, and it beat that at once: a transaction that is under the floor can't use the gap at the end of a block. So the true price is a block less the
attacker's largest package, a tenth of a real one. It doesn't bribe, reorg, cycle after the victim's last send, or hold a seal.

## Two neighbours

**A Release** could lose its stake to two reorgs of five, since one can put the Claim five blocks before it was sent. Production now waits 36 blocks, which leaves a window of 108
instead of 132. Its fee stopped near 0.01 coin with 0.5 at stake; it now climbs to the stake, from the reserve. The climb begins when the operator first sees the Claim alone: counted from the Claim's
block, seed 77 of the simulation paid 0.24 coin when the going rate asked 0.0007.

**A Payout** believed any going rate after six blocks, and paid 35.5 coins to deliver 2. Its operator now sets a ceiling. It is an amount and not a rate, since an amount is what one can afford.

## The price of censoring a Challenge

These are the prices of stealing lots of 500 coins if Takes need no seal. All are derived, for a stake of 0.5 coin, a window of 108 blocks and the default policy.

| the attacker | against the stake alone | against an operator with coins |
| --- | --- | --- |
| pays each block's miner to leave it out | 0.5 coin a block, 54 a lot | over 50 coins in each of the last 36 blocks: 1,800 a lot |
| removes the CPFP child by replacement cycling, just before each block | | the same |
| fills every block at a higher rate | 390,000 coins, for any number of lots | 6 million |
| raises the mempool's minimum fee with transactions that a reorg then invalidates | no fee; 180,000 coins held for a moment | 8.6 million held |
| raises it under Keelchain's [hostile rules](../docs/reference/keelchain.md#rules), which no real node is known to have | 112 coins, for any number | 5,400, so it pays at about 12 lots |

The right column lasts as long as the operators' coins do. Each claim costs them 292 vbytes at the attacker's rate, less
the stake, and each cheating operator can claim each lot once. So **only the second lock makes a large vault safe from
an attacker who controls the mempool**.

## What is left

- A floor or a bribe above the ceiling wins, and so do more claims than the operators have coins for. [The prices](#the-price-of-censoring-a-challenge) are finite, and the lowest is far below the vault.
- Claims on lots worth ten times an operator's wallet can still empty it. Their stakes are about a hundredth of that wallet or more (derived).
- A Release is three to seven times a Challenge's size. So between their two rates, a floor lets in only the Challenge, and an honest stake is lost if its Claim was mined alone.
- While Quay is silent, a Release's child is sent apart from it, which doesn't pass a floor.
- Watchers have no coins, and an operator that is `only_guarding` doesn't bump.

## Later runs

At `f7d44c7`, each on its own machine of 8 cores, `long-squeeze` passed on seeds 1 to 3 with 106 or 107 blocks of slack. `claim-storm` passed with only 7, against its limit of 6; [the watcher's calls were too long](swamped-node.md#shorter-calls) for a slow machine.
