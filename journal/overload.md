# A backlog that stopped Quay for good

## The problem

Five times the peak was offered for 16 blocks to 4 sequencers and 4 operators, on a machine that was already busy. Being late was expected.
Instead Quay stopped at block 77 and was still there 5 minutes after the load had ended, with 144,000 requests pooled and each sequencer grown
to about 10 GB.

The first guess was that the clients' retries were swamping the API, since the only warning in the logs was HTTP/2's limit on cancelled
streams. But `/health` answered at once, no sequencer used a whole core, and the view rose by 5 a second with 2 views a turn: each turn was
ending at its 400 ms timeout. With a full pool, every leader set out to make the largest block, and no block was ever confirmed to shrink the pool.

## The options

Only the chosen ones were built.

| option | why, or why not |
| --- | --- |
| A longer timeout | Moves the cliff, and every dead leader costs more. |
| A smaller largest block | Caps a quiet machine's throughput for a busy one's sake. |
| Each leader halves its block after a miss | With 12 sequencers each halving costs a whole rotation, 4.8 s. |
| **Stop adding requests after 100 ms** | Fits the block to the machine at once. Facts can't be cut short, though, so alone it proves nothing. |
| **Keep a block that was finished late, and propose it at the next turn** | Slow, at one block a rotation, but no time to build is too long for it. |

The HTTP/2 limit was raised too, from 20 to the number of streams: a client abandons a call whenever another node answers first, and reaching
the limit closed its whole connection.

## After

One run of the same file, with the three changes together, on a busier machine: the backlog reached 229,000 requests and was gone 19 blocks
after the load ended, and every crossing had an ending 5 blocks later. Which change did how much was not measured, and nor was the cause of the
growth in memory.

## Keeping it fixed

Work takes no time in the simulator, so `a_backlog_clears_though_every_block_is_finished_too_late` ends each leader's view as soon as it starts on a
block. Only kept blocks can then be confirmed. `a_block_from_a_backlog_is_as_large_as_the_machine_can_make_in_time` checks the 100 ms against a clock of its own.
Each fails with its half of the fix taken out (`drop-a-late-block` and `fill-every-block` in `scripts/bugs`). The HTTP/2 limit has no test.
