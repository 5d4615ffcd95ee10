# A thousand followers of Keelchain

## The problem

Up to 1,000 processes follow a chain that makes a megabyte or more every 2 s, on 32 cores that they share. They may use
only calls that a Bitcoin node has too.

## Options

Measured with `keelchain_bench`; [the last section](#the-benchmark) has the conditions. CPU is for one full block, node and followers together.

| option | CPU for 1,000 | verdict |
| --- | --- | --- |
| Everyone takes the block | 10 ms a follower (measured at 55), so about 10 s before the node's share (derived) | five cores of 32. Kept for the few dozen that need it. |
| Compact filters (BIP 158) | not built | a filter only says whether to download, and the bridge is in nearly every block |
| A push stream of our own | not built | likely the cheapest, but no Bitcoin node has it |
| **`waitfornewblock`, then `getdescriptoractivity`** | 0.85 s | chosen |
| That, and the 10 transactions found | 1.5 s | a mode for those who need them |
| Headers alone | 0.41 s | the floor for this protocol |

Each block keeps its inputs and outputs sorted by script, so the call is 40 binary searches. Core has the call but no such
index, so a real deployment of this size needs more nodes or an indexer in front.

The follower keeps no list of recent blocks. It asks where its cursor stands: on the best chain it steps forward, and on an
orphan it steps back. So a reorg of any depth, a restart and catching up are one code path, and the cursor is all there is
to save. In the usual case the new tip's header names the cursor, which saves that question.

## Wrong guess

I took rendering the answer to be most of the node's cost, since it encodes an address for each event and every watcher asks
the same thing. Caching the rendered answer took the node from 573 ms a block (551 to 623) to 478 (462 to 480), and did not
move the wait. The cache stays, because what it saves grows with the events in a block and this benchmark has only 10. Most
of the cost is the three requests that each follower makes for a block. Batching the last two is the next thing to try.

## The benchmark

    taskset -c 0-7 cargo run --release -p keel-client --example keelchain_bench -- full-block
    cargo run --release -p keel-client --example keelchain_bench -- followers activity 1000

Both start Keelchain as a second process with its chain on disk, and talk to it over loopback. Blocks hold 6,491
payments of 154 vbytes. The figures are medians of three runs on a 32-core AMD EPYC virtual machine that ran nothing else.

A full block is admitted, mined, saved, fetched and parsed in **154 ms on 8 cores**, shared by client and node. The runs'
medians were 142 to 191 ms, and the worst of their 27 blocks took 226 ms. On one core it takes 400 ms. Each such block
keeps 13 MiB of memory, and a restart with nine of them takes 0.3 s.

The followers below are tasks in one process, each with its own connection. They watch the same 40 scripts, and each
block pays 10 of those. Waits and the node's CPU time count from the order to mine, so they include mining.

| followers | mode | wait p50 | wait p99 | node's CPU a block | all followers' CPU a block |
| ---: | --- | ---: | ---: | ---: | ---: |
| 1,000 | `Headers` | 99 ms | 119 ms | 257 ms | 150 ms |
| 1,000 | `Activity` | 149 ms | 178 ms | 478 ms | 369 ms |
| 1,000 | `Transactions` | 214 ms | 239 ms | 881 ms | 579 ms |
| 55 | `Full` | 95 ms | 287 ms | 199 ms | 537 ms |
