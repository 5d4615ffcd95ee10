# Saving up: a young bridge's last vbytes, and its operators' profit

## The problem

With [growing batches](growing-batches.md), [stakes from fees](stakes-from-fees.md), [gathering](small-lots.md#gathering) and [commitments](quay-commitments.md) all in, `scenarios/young.toml` took 226 vbytes a crossing, against its limit of 195.
So we had the report divide block space by purpose. These are seed 6301, which has 237 deposits, 494 withdrawals and 43 blocks of load.

| vbytes | before | after | floor, derived | what the floor is |
| --- | ---: | ---: | ---: | --- |
| Depositors' own payments | 36,498 | 36,498 | 36,498 | 154 each |
| Sweeps | 17,014 | 16,918 | 16,900 | 57.5 a deposit, and 97 for each block that has one |
| Payouts | 46,092 | 43,607 | 42,600 | 43 a user, and 497 a block |
| Commitments | 18,814 | 20,041 | 20,000 | 409 a block, until the last mint |
| Claims | 22,240 | 1,126 | 3,100 | 58 to spend each receipt, and a claim for each 500 coins |
| Branches of stake trees | 15,307 | 1,655 | 200 | 94 for each stake output, once all are used |
| Gathering | 0 | 2,178 | 2,200 | 58 a lot |
| Operators' own payments | 9,298 | 9,760 | 9,600 | 1,143 for each one's first reserves, once, and migrations' fees |
| **For each crossing** | **226.1** | **180.3** | **179** | |

    cargo run --release -- bench scenarios/young.toml --seed 6301

The run before was on an overloaded machine, which cost it five Payouts. The run after, at 569fc87e, met every limit of the scenario.

Each block brings one operator about 6 coins of credit, and makes one lot of about as much. So nearly every lot was claimed, for 1,900 vbytes, where gathering it would have taken 58.

## Options

All but the last are reasoned.

| option | saves, a crossing | why, or why not |
| --- | ---: | --- |
| A Payout replaces the unmined commitment, by spending its baton | 25 | The largest gain that is left, and it would weaken nothing. But commitments and batches would become rivals in one lane, in every rule for lanes, reorgs and adoption |
| Leave the commitment out when a Payout is coming | 25 | A deposit's commitment must go before its Sweep, and no Payout exists by then |
| Redeem small lots, and don't claim them | 35 | A quiet bridge would have no claims to challenge |
| One operator's turn lasts until it has a full lot | 40 | It would idle the fewest coins. But a cheat would be assigned every batch for half a day |
| A higher `lot_per_fee` for everyone | 30 at 15 coins | A bar that is high enough also stops most claims at five times the traffic, where they cost only 25 vbytes a crossing |
| A bar in proportion to the wallet | 45 | Only for the harness's operators, who have 25,000 coins. The sizing page gives them 790 |
| Give operators their reserves in the genesis | 13 | That hides a cost, and removes none |
| **Pass over small lots while withdrawals trickle in** | 44 | Chosen |

## The rule

While a usual block has 1 to 32 withdrawals, an operator that doesn't need repaying passes over lots of under an eighth of the vault's mean lot. That is about 50 coins, and next to nothing in a vault of small lots.
A busier bridge is unchanged, so the peak is. Once withdrawals stop, no more credit is coming, and small lots are claimed within about 22 blocks. [The bound of a day](small-credit.md#the-bound) stays.

**A run of 50 blocks ends with credit unclaimed**, so it could flatter any rule that only waits. These are 2,880 blocks in one thread, with 5 deposits in each. The vbytes are those of the last 360 blocks, and count all but deposits, their Sweeps, Payouts and commitments.

| operators | withdrawals a block | claims | vbytes a crossing | lots at the end, and if full | operators' profit, coins | coins cashed |
| --- | ---: | --- | --- | --- | --- | --- |
| 8 of 25,000 coins, as in `young` | 10 | 2,535 → 137 | 87 → 17 | 61 of 44 → 100 of 52 | 2.10 → 2.07 | 747 → 4,079 |
| 40 of 790 | 10 | 2,571 → 591 | 91 → 33 | 73 of 44 → 107 of 47 | 2.08 → 1.92 | 501 → 1,419 |
| 4 of 2,000, as in `young-growth` | 5 | 1,876 → 81 | 98 → 20 | 92 of 59 → 104 of 64 | 0.14 → 0.46 | 1 → 2,164 |

    cargo run --release -p operator --example young_bridge -- 8 25000 10 1

The figures before the arrows have the rule taken out by hand. The same four purposes took 20 vbytes a crossing in the short run, so it doesn't flatter `young`.

## What it costs

- **An operator waits up to a day, where it waited 20 to 50 blocks**, and much of its credit comes back as a balance on Quay. That stops at about 500 coins each, after which it has lots cut. Its owner can withdraw the balance at any time.
- `reimbursement_wait_blocks_*` doesn't count a Cash as a repayment, so it is far too high for a quiet bridge.
- Fault scenarios with light traffic, small amounts and rich operators now make fewer honest claims.
- The limit of 195 has little room for chance. Each block of load costs 1,000 vbytes, and a seed has 50 blocks give or take 7. So about one seed in twenty should still miss it (derived).

## Operators' profit

`scenarios/young-growth.toml` passed its audit at 7e177374, in a development build on a busy machine. It ended with 85 lots, where full ones would be 63. These are all four operators' statements, in coins.

| by block | fees earned | miners' fees | upkeep, nearly all Quay's stakes | profit |
| ---: | ---: | ---: | ---: | ---: |
| 400 | 0.25 | 0.04 | 0.71 | −0.49 |
| 1,200 | 0.75 | 0.11 | 0.74 | −0.10 |
| 2,000 | 1.29 | 0.19 | 0.99 | 0.11 |
| The end | 1.83 | 0.27 | 1.29 | **0.27** |

Two operators ended 0.17 ahead, and two 0.06 and 0.02 behind, since stakes are repaid at only half of the fees for capital. In one thread, three seeds gave 0.46, 0.47 and 0.26. Neither counts the 48 spare stake outputs that the founders bought, and Quay still has about that many.

**They are out of pocket for the first 12 days.** Small and planned lots hold about 35 stake outputs, which they use over and over, and Quay wants 48 unused beside those. Counting the first among the second would save up to 0.45 coin, once (derived).
We didn't, since a deposit of over about 8,000 coins would then wait 8 blocks for a tree, where today it takes 20,000.

**A long stall costs them about 0.7 coin.** The first run, of ac41d7b0, had 650 ms blocks on a machine with a load average of up to 770. It failed its audit, with 43 late withdrawals, and ended 0.39 behind.
Its upkeep rose from 0.94 to 1.69, most of it in the last 170 blocks, when nearly 200 deposits waited to be signed. Quay wants three stake outputs for each planned lot, so that is the likely cause. Later lots use them.

## Wrong guesses

- We expected the saved fees to raise the profit. But a claim also frees a stake output, so the vault now has more lots, and their stakes take about what the claims did.
- We meant the rule to end as soon as no batch was open. Every operator would then have claimed its small lots in each lull.

## At the real pace

`scenarios/real-pace.toml` has 12 sequencers, 40 operators and 10-minute blocks. Fourteen blocks are the fewest that see a Payout repaid, so only the first has withdrawals that earn a claim.
Over its 7 blocks of load, at ac41d7b0 and with a mean load average of 247, each node took:

| | % of a core | peak MiB | kB/s in | kB/s out | kB/s written |
| --- | ---: | ---: | ---: | ---: | ---: |
| Sequencer | 2.5 | 221 | 12.4 | 18.2 | 97 |
| Operator | 1.0 | 153 | 10.2 | 6.2 | 60 |
| Watcher | 0.15 | 46 | 1.5 | 0.2 | 0.3 |

It passed its audit, with 113 crossings and 2 claims repaid. No deposit waited over 7 blocks. Confirmations took 97 ms at the median and 3.1 s at the p99, on a machine whose load reached 770.
