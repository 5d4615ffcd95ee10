# Asking Keelchain less, and answering for less

## The problem

Each operator fetched and parsed every block twice, and asked about the mempool several times a second while any batch was open to it. Keelchain's node shares the
machine in every benchmark, and spent only 6% of its CPU on scripts. The rest went on those calls.

The figures are CPU seconds in two profiles of `peak.toml`, cut to 16 blocks (23,947 crossings), on 12 cores of a shared machine. Each is of one run.

## One fetch of each block

The vetoer has its own thread and view, so that it outlives a driver that forged rows crash or hang.

| option | why not |
| --- | --- |
| The vetoer reads the feed's view | A driver that hangs may hold its lock. |
| A cache in which the second caller waits for the first one's fetch | The first may never finish. With a timeout, a slow link delays the feed, which must keep level. |
| Core's binary `/rest/block`, in place of hexadecimal | It needs `-rest` on every node, and has no login. All that is left to fetch and parse is 0.8% of an operator. |
| **The feed gives each block away once its view has it** | |

Only the last was built. The block is moved, so nothing is copied or kept. The vetoer waits 250 ms for it, and only if the feed had given the block before. So a feed that hangs costs one wait.
Operators' fetching and parsing fell from 4.5 s to 2.0, and the vetoer's whole thread from 7.7 to 4.0: **0.16 ms a crossing**. That includes no longer copying every lot's outpoint at each block,
and no longer asking for a whole block's header separately. We had thought that transactions were hashed twice too, but the vetoer only ever hashed those that it kept.

## The mempool

We wanted to wait instead of asking, but Core has no call that returns when a transaction leaves the mempool. Its ZeroMQ feed does tell, at the price of a second transport and a setting on every node.
So somebody must ask, but not everybody. An operator that stands k-th in a batch's line waits k × 200 ms before it acts. While every batch that it may pay has a good Payout waiting, it now asks
twice in that time, and at each block and each pass as before (`lull.rs`). The head of the line, a batch's payer, and everybody while a batch is unattended or has missed two blocks, ask as often as they did.
If all who are ahead of an operator fail after an eviction, it steps in up to half as late again.

`lulls::` has 40 operators watch one waiting Payout for ten ticks. They used to look at every tick, 400 times in all, and the test allows 60.
In a third profile, the operators' looks fell from 4.0 s to 2.2, or **0.08 ms a crossing**, and withdrawals waited no longer.

## Keelchain's node

| | before | after |
| --- | ---: | ---: |
| Waking threads. Up to 32 KiB of look-ups are answered on the thread that read them, and up to 16 signatures are checked without a pool. | 1.7 | 0.8 |
| Writing replies. A block's cached text is sent as it is, and not copied for each follower. | 2.2 | 0.4 |
| The whole node, with the operators' second fetch gone too | 13.8 | 9.2 |

A look-up still takes its turn, and goes to the pool if the ledger is locked or its answer has no bound, so the threads that read and mine never wait for a caller's work.
We had suspected that scripts were checked again when a transaction was sent again or mined. They never were.

At five times the peak, with 4 sequencers and 6 operators, the node went from 1.16 CPU seconds a block to 0.94. Signatures are then 23% of it, which is its floor, and HTTP, sockets and
wakeups 38%. Reading a call's arguments straight into their types came after these runs. With that and the fewer looks, the node took 8.2 s at the peak in place of 9.2. We didn't time the two apart.

## Not done

The vetoer's tick of 100 ms is a tenth of an idle operator. Waking it only for news would, by our count, spare under half of those wakeups, since it must also notice a driver that hangs.
A console with no callers did wake ten times a second for its limiter, and now sleeps: 1.9 s before, 0.05 after.
