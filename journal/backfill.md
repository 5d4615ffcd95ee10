# Taking missed blocks by the page

## The problem

`bad-week` takes a sequencer away every six blocks, for four, and cuts off another every nine. By its file, at most two are away at once. [A trace](runs/bad-week.md#absences-that-overlap) showed four, and Quay stood still for up to 5.8 s.
On slow disks, a sequencer whose disk was empty took 5 to 13 Keelchain blocks to come back after its restart. Until then it couldn't vote, and plans took the rescue path.

| where the time went | why |
| --- | --- |
| 5 s, at times twice, before it might vote | It asked every member for its newest block, and waited out the timeout of each that was paused or cut off. |
| 2 to 25 blocks a second, for 150 to 300 blocks | The engine fetches each block by itself. Its store syncs for each, serves nobody meanwhile, and loses a timeout to each peer that is down. |

## Options

| option | blocks from a restart to being level, on 5 cores | verdict |
| --- | --- | --- |
| As it was | 8, 6, 10, 6, 10, 5 | |
| A snapshot from 48 blocks behind, in place of 512 | 6, 6, 6, 7, 8, 8 | It waits for the engine to learn the tip, and the node drops the blocks that operators may need. |
| Confirm the engine's blocks in batches | Not built | Our first guess. But even empty blocks came slowly, so the fetching was the cause, and not the execution or the flushes. |
| Let the engine fetch more at once | Not built | It would still sync for each. |
| **Pages from a peer's replica, and no wait for stragglers** | 5, 4, 4, 3, 8, 5 | Chosen |

On 8 cores the first row was 8, 6, 10, 5, 13, 5, and the last 5, 4, 4, 2, 5, 3. Each is one run, and the same six restarts. About one block of each is the start of the process.
The two changes were built together. Alone, the shorter wait cut the time from the peers' answers to the first vote from a median of 2.7 blocks to 1. The node still can't vote for blocks until it is level.

## The design

It is in `sequencer`'s `backfill.rs`. A node that has just started, is over 16 blocks behind, or gains none for 1.5 s asks every peer for its height. It takes pages of 256 KiB from those that are ahead, in the order of their answers.
The pages are the runs that followers get, and the replica checks them in the same way. The node then flushes, and moves its engine to its head, as after a snapshot. The engine fetches as before meanwhile.

| a peer that | costs |
| --- | --- |
| Is down | Nothing, since it never answers first |
| Claims a height and sends no page, or a false one | 5 s at most, and it isn't asked again until the node is level |
| Trickles | A full page every 5 s, while the engine goes on. A short page ends its turn. |
| Is on another chain | One page. A first block that isn't a child of the node's head is dropped unread. |

On a thin link each peer wastes one page at most. No test plays these cheats yet.

The engine is left to deal with a run of over 1 MiB, with the blocks above a converted state, and with those that retired keys could have signed. From 512 blocks behind, a snapshot is taken as before.

**Stragglers.** [Peers that are running](old-images.md) already made up for every other witness. Once enough have shown that, the other members now get 200 ms. After a restart of most sequencers none is running, and everyone is waited for as before. Only `bad_week` covers this.

## What is left

- On a starved machine the replay is bound by one thread: 284 blocks took 10 s on 5 cores. It checks every certificate and signature, though the last certificate of a page would do.
- The engine's store of such a node lacks the blocks that came by the page. Peers get those from its replica.
