# A sequencer's stages, against their limits

## The problem

The aim is 140,000 transfers a second on twelve machines of 8 cores. With [request streams](request-streams.md) they confirmed about 53,000, on 2 or 3 cores each. So the limit was how the stages wait for each other.

## Measurements

`scenarios/hosts/twelve-machines.toml` on seed 9501, on virtual EPYC machines without `avx512-signatures`. Their processors can differ by a factor of two, and their traffic goes through tunnels. Each row is one run, and none broke a promise.

| build | offered a second | confirmed a second | refused | median and p99, s | between full blocks, ms |
| --- | ---: | ---: | ---: | --- | ---: |
| The first four changes below | 84,000 | 53,000 | 735,295 | 1.3, 3.8 | 260 |
| All six, with [pipelined views](pipelined-views.md) | 84,000 | 84,000 | 0 | 0.55, 0.88 | 156 |
| The same | 105,000 | 94,000 | 267,564 | 1.6, 3.8 | 133 |

**So 84,000 passes, and 140,000 is missed.** It was not offered. The first row is from other machines than the rest.

A full block has 14,557 transfers, so 140,000 a second needs one every 104 ms. These are the medians of the last two runs, from the `views` log. The limits are an independent review's figures for the bare ledger, on a slower processor.

| stage | ms a block | µs a transfer | its limit, µs | allows, a second |
| --- | --- | --- | --- | --- |
| Signatures, on up to 8 threads | | 18 of CPU, of a sequencer's 36 | The library's. With AVX-512, 9 | 440,000 on 8 cores |
| The leader executes and hashes | 62 to 85 | 4.3 to 5.8 | 3.0 to execute, and 2.6 over 4 threads to hash | 170,000 to 230,000 |
| From one block made to the next begun | 65 | 4.5 | 0 | With the row above, **97,000 to 115,000** |
| A proposal crosses, and is rebuilt | 9 to 14 | 0.8 | | Beside the others |
| The median voter executes and hashes | 58 to 80 | 4.0 to 5.5 | As the leader | 180,000 to 250,000 |
| The eighth voter of eleven, which a quorum needs | 94 to 122 | 6.5 to 8.4 | As the leader | **119,000 to 155,000** |

After signatures, a sequencer's profile has the kernel at 10%, hashing and copying at 7% each, the state at 5% and the pool at 3%, among its 70 busiest functions. No sequencer's machine used over 5 cores.

## The changes

No gain was measured alone. Pipelining the views is probably most of the step between the first two rows.

| change | why |
| --- | --- |
| A voter asks the leader only for what has not come | One that was slow to check was sent the requests again, and checked both copies. |
| A backlog is checked in up to three jobs, on 8 threads | Decoding and pooling were serial, between the checks. |
| No gap follows a nearly full block, and the last four blocks stay in memory | The gap allowed 72,000 a second. A client that was two blocks late had its block decoded and hashed again. |
| Deques for the pool's queues, and a hash table for landed requests | Their B-trees took about 7% of a profile of the dev build, and more in copying. |
| A block that was rebuilt from the pool alone is known to be signed | Execution took the pool's lock for each request. |
| A leader passes over what its own unconfirmed blocks hold | It asked the ledger about each, and in a pipeline they are most of the pool. |

## What is left

- **The 65 ms between a leader's blocks.** It selects the requests then, on the thread that votes. Our guess is that the rest is the engine saving the block and its vote, which was not traced. Selecting while the parent executes would hide the first part.
- **Executing a block while its parent is hashed.** A voter could, since the proposal names the parent. A leader can't, because execution is given the parent's digest.
- **Streamed submissions, and one proof for a batch**, were not built. Each sequencer proves only a twelfth of the transfers, and the users' machine peaked at 5 of its 8 cores.
