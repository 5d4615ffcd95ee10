# MF1: A follower that was behind full blocks could grow past 256 MiB

Component: replica
Status: fixed
Tests: `a_follower_that_is_behind_full_blocks_holds_few_of_them`; `large_blocks_are_served_and_proved_wherever_they_are_kept`

## How it showed

The first test passed on one machine and failed on another, with the same code. Two more runs gave 257 and 273 MiB, so it had no margin at all.

## Cause

Since 959a31c2 a replica kept its last four blocks whole, however large, for the clients that wait for them. A heap profile gave what one block of 4 MiB then holds, with 30,000 transfers:

| part | MiB |
| --- | ---: |
| Its requests, decoded | 8.6, in a buffer of 16 |
| Their events | 4.2 |
| Their outcomes | 2 |
| The trie of those | about 3 |

With one block executing and one read ahead, six were in memory. The index of requests adds 23 MiB, and writing and serving a block about 35.

The figure varies because any thread of a pool may decode or execute a block, and the test's allocator, glibc's, gives each thread a heap that keeps its own peak. With one heap the same program grew by 156 MiB.

## The fix

A waiting client needs only a block's header, certificate and outcomes. So of the three large blocks before the newest, only those stay. Their requests are served from the log, as older blocks' are.
Small blocks stay whole as before, up to 4 MiB in all.

| growth, MiB | before | after |
| --- | --- | --- |
| The test as it is | 257, 273 | 170, 177, 194 |
| With one heap | 156 | 128 |
| With the allocator that nodes use | not run | 168, 170 |

Those are development builds on a busy machine. The test is unchanged.

Not chosen: a cap of 8 MiB on whole blocks. It saves 15 MiB more here, but at Quay's peak it would keep three blocks' outcomes in place of four, and twice as many requests as this does.
