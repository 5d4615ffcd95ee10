# N2701: One cheat can hold up an old batch for six blocks, if the only honest operator's node lags

Component: rules
Status: fixed
Tests: `seed_1002463_an_operator_whose_node_lags_pays_in_time_though_a_cheat_cycles`, and a row of `each_contest_gets_the_answer_in_the_table`

## How it shows

A run of 2,000 new seeds with `--faulty-nodes` found it twice, in 1002463 and 1003212. The only honest operator comes back to a backlog, with a node that is two blocks behind. Its first Payouts are mined only after six or seven blocks, and the withdrawals that are queued behind them miss their 12.
Both seeds pass with the lag left out, and both pass with the cycling left out. It has not been tried on real processes.

## Cause

A cheat cycles the Payout out of the miner's mempool, as in [K16](K16-cycling-a-payout.md). The operator's own node keeps it: we logged both mempools, and in 1003212 it was in that node alone from block 111 to 117. So the batch counts as attended, and nothing is sent again.
By reading, only a higher bid then helps. A young batch gets one within a block or two. An old one starts on the market ladder's top rung, and the ladder of misses passes that only after six blocks.

The simulation's lagging node hears none of the others' transactions. A real one that lags only in blocks may see the eviction, and then its operator would send again at once.

## Fix

While its node is behind Quay, an operator replaces its own Payout once a block has left that out, by the least step or the market's rung. The new txid reaches the miner. It spares a Payout whose change funds others, which a replacement would evict.

The first seed was seen to fail without it. Both now pass, under 16 runs of luck each. It has still not been tried on real processes.

## Cost

One more offer for each block that such a Payout misses, at a slightly higher fee. Nothing changes for a node that keeps up.
