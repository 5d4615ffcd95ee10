# The upgrade to rules 5 under load, and the scripts of earlier losses

An independent test of f0d63063's release programs, by someone who wrote none of them. The machine had 32 cores and was crowded. *Steal* is the share of its CPU that the host took. No failed run was repeated.

**No payment with a key or an id was made twice or unasked, no credit was skipped, and all open work ended.** Commands with no id were paid twice ([MU1](../bugs/MU1-killed-after-its-result-pays-again.md)). Three runs of scenarios failed ([MU2](../bugs/MU2-late-on-a-starved-machine.md), [MU3](../bugs/MU3-blips-left-a-member-out.md)). 0.3.0 misreads a newer wallet file ([MU4](../bugs/MU4-old-release-calls-a-wallet-damaged.md)).

## The scripts of earlier losses

| script | result |
| --- | --- |
| VA2, VA4, VP1, VP2, VP5 | They pass unchanged. |
| VA1 and VA3, unchanged | **Their set-up fails**, since b1c5baa3's service can't work under rules 5. |
| VA1, a copy | It passes. The standby refuses to start, and the payee has 1 coin. |
| VA3, a copy | It passes. The restored feed answers 422 to the saved number. |
| W1 | The standby gives the same address, and credits the right customer. |
| W2 | `/health` is 503 in a halt, and with an overdue payout and a timed-out deposit. The status names each, and addresses come with a warning. |
| W3 | At 10 and 30 times normal fees the deposit is held, and not swept. The wallet refuses to make one, and names the 59%. |
| W4 | 5,000 coins are quoted 16 blocks, with no promise. Twelve parts were mined after 2 blocks, and eight after 18 to 22, at a load average of 400. |
| W5 | The small withdrawal is refused. So the script no longer reaches the payee's side. |

The copies change only the set-up. They upgrade to rules 4 with 0.3.0's programs, let b1c5baa3's service do its part there, and then upgrade to rules 5. VA1's standby runs this release both times. Both controls pass too, by the same refusals. The copies were not run against a build that lacks the fixes.

## The upgrade from 0.3.0

0.3.0 founded a bridge by the ceremony, with 4 sequencers, 3 operators, 2 indexers, a relay, a watcher and a lender. A block took 1.5 s. These clients ran throughout, and each call and answer was recorded:

- **Three businesses, each with two copies of the wallet service.** Every order went to both copies, and was repeated until it was final. Some were cancelled, or had too low a `fee_max`, and one had failed for want of coins that came later. Customers signed up and deposited. The back end took its next entries from either copy at random. One business had a hot key.
- **Two holders with ids**, who ran `send`, `withdraw`, `pay` and `deposit` with either release on one file.
- **Three holders with no ids**, from run 2 on. Each repeated a command until it succeeded, and two of them killed a quarter of their commands after 0.15 s.
- **Four senders** that signed transfers by hand.

The steps were those of [Upgrading](../../docs/operating/upgrading.md), with nodes converted in a random order. One business upgraded its primary and then its standby, after Quay. One upgraded its standby before Quay, against the advice, and one its primary. In run 1 those two came during the halt, and in the others before the vote.
Then every service was killed, and restored from a backup taken before the vote, and every order was sent again. Every id was run again from a wallet's backup of that age. One operator was restored too, and converted with `--from`. Runs 2 and 4 also had a reorg of 3 in the halt, and cut every node's power soon after it.

| run | load average, first and last | steal | orders paid, and failed | deposits | feed entries | commands with ids, and without | transfers by hand | paid more than once |
| ---: | --- | ---: | --- | ---: | ---: | --- | ---: | --- |
| 1 | 162, 92 | 40% | 1,074 and 40 | 333 | 1,676 | 151 and 0 | 3,016 | None |
| 2 | 311, 116 | 28% | 1,192 and 44 | 372 | 1,915 | 172 and 226 | 3,378 | **2 with no id** |
| 3 | 159, 52 | 26% | 1,088 and 43 | 339 | 1,750 | 161 and 206 | 3,449 | **2 with no id** |
| 4 | 92, 39 | 18% | 1,077 and 39 | 333 | 1,737 | 151 and 230 | 3,554 | **3 with no id** |

Each order had a payee of its own, whose coins were read from the ledgers. In every run:

- Every node printed one last block and root. Quay took no transfer for 47 to 56 s, and about 10 payouts and 65 deposits were open as the conversion began.
- An order had one ending on all copies. A `paid` one was paid once, a `failed` one never, and the accounts had no other debits but fees.
- Each deposit and transfer was credited once, and none to another customer. The books came to Quay's balance. Both restored feeds had the numbers that the back end had posted, and no saved number was refused.
- The restored copies knew every deposit's customer, and gave the same addresses. Statements across the upgrade verified.

Also seen:

- A standby first listed a deposit with no reference if only a primary on 0.3.0 knew its customer. That was 170 deposits on old standbys, and 112 on the standby that was upgraded first. The documents warn of both.
- Under rules 5 a running old service leaves orders `pending`, and one that is started exits, saying that Quay is of another release. Run 1 expected it to start, which was the test's mistake. A first try at run 2 ran out of coins in its set-up.
- Under rules 4 this release's `withdraw` at times quoted a third of the fee. Quay then refused it as over its cap, and nothing was paid.
- The indexers raised `webhook_failing`, since nothing listened for their webhooks.

## The scenarios

One run each. *Accepted* is `withdrawals_paid` over `withdrawals_offered`, for which `overtaken` aims at 85%.

| scenario | seed | result | accepted | longest withdrawal, in blocks | Quay's confirmation, p99 | load average, first and last | steal |
| --- | ---: | --- | --- | ---: | ---: | --- | ---: |
| `overtaken` | 9201 | Passed | 602 of 783, or **76.9%** | 12 | 4.6 s | 21, 395 | 38% |
| `overtaken` | 9202 | **Failed**: 2 late, both overtaken | 555 of 770, or **72.1%** | 17 | 7.9 s | 395, 361 | 39% |
| `overtaken` | 9203 | Passed | 646 of 763, or **84.7%** | 12 | 3.1 s | 361, 161 | 32% |
| `outflow-all-up` | 1 | Passed | 1,803 of 2,396, or 75.3% | 12 | 6.6 s | 326, 208 | 36% |
| `outflow-one-away` | 1 | **Failed**: 76 late, 10 overtaken | 2,973 of 4,940, or 60.2% | 17 | 7.7 s | 21, 326 | 38% |
| `blips` | 1 | **Failed**: `left_out_blocks_max` was 22, against 1 | All 2,261 | 16 | 4.7 s | 21, 69, and 400 between | 34% |

`rolling` takes over half an hour, and was stopped in its drain, so **it has no verdict and no `left_out_blocks_max`**. By block 20 its restarts were over, no deposit or withdrawal was open, and 6 claims were.
A copy with 22-second blocks in place of 90 passed on seed 1. Its `left_out_blocks_max` was 1, with no strike, and all 705 withdrawals were paid within 2 blocks. The load average fell from 159 to 1, with 15% steal. It counted 6 claims as open to the end of its drain, some 15 blocks after operators had logged their Takes, which was not traced.

## Not run

The TypeScript and Python clients, the web wallet, webhooks and `pay-batch` across the upgrade from 0.3.0. Nor a bridge of full size, PostgreSQL, a node that missed the halt, or the loss of a primary's database before this release had run on it.
