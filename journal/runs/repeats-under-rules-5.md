# Repeats under rules 5

CI had refused a change for two chance failures, and three of five whole runs had had one. So the timed tests that came with the redesigns were read for races, and then 413 of the cluster tests were run, 595 times in all, on the release program of ac41d7b0.

Compilers kept the machine's load average between 100 and 780 on 32 cores. That finds an assumed speed quickly, but it also fails sound tests. **28 runs failed**, and each was traced.

| test | failed | cause | now |
| --- | ---: | --- | --- |
| `a_deposit_and_a_payout_show_from_the_mempool_on_…` | 2 of 2, and 4 of 8 in two wrong repairs | It had to catch a stage that lasts five blocks of 500 ms. | It mines by hand. 8 of 8 passed. |
| `the_sweeps_operator_is_replaced_within_the_plan_…` | 1 | The spoiler missed heartbeats while it was restarted, so the plan chose another operator. | It runs from the start. |
| The same | 4 | A coordinator multiplies its patience by its own strain, and Quay replaces a signer only in the first half of a plan's 12 s. At a strain of about 5 the plan ends, and the next does the work. | It has 8 cores. It still fails on a starved machine. |
| `business::faults`, `a_long_list_says_…` | 2 | After 12 blocks with no buried Payout the fee rose sevenfold, between a quote and its block. A halt of 3 s and a burial come to that even on a quiet machine. | They give `--max-fee`. |
| `sequencers_on_backups_wait_for_a_block_…` | 1 | No block had come in the 2 s after the backups. | It waits for one. |
| `a_rolling_restart_costs_no_plan_…` | 2 of 10 | In one, Quay took over the 2 s that a stopping member waits to be listed. The other lost a plan's 12 s, probably in the same way. | It has 4 cores. |
| Five of `repayment::`, five of `membership::`, one of `light::` and one of `business::payouts` | 12 | Quay made a block every few seconds, so deposits timed out and withdrawals were late. | Unchanged. The three of `membership::` that were run again passed, at a load of 150. |

The new TypeScript tests passed 4 of 4 times, and the new browser tests 2 of 2. The Python fuzzer failed its one run: it took 1,000 s on the relay, and by then the sequencer had archived the withdrawal that it asks for. Four of the five tests with random cases passed 5,000 each.

## Wrong guesses

- That a lone withdrawal's Payout never needs a block. New operators first split their coins, all at once, and pay nothing until that is mined. The first two repairs waited for a Payout that couldn't come.
- That pinning gives a test its cores while compilers run at a lower priority. Pinned tests got less than unpinned ones.
