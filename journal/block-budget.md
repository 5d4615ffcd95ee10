# A budget for each block

## The problem

Requests were rationed, but the work that a Keelchain block causes wasn't, and no leader may skip it. An independent review made blocks that no view is long enough for. Each had a pass over a table inside a loop.

| | the review's time | now, for the first block |
| --- | ---: | ---: |
| 16,000 fares that can't pay for their roll | 77 s | 16 ms |
| 200,000 users who leave by the vault at once | 57 s | 48 ms |
| Six blocks of transactions that pose as Claims, to work out the facts | 2.7 s | 92 ms |

Reading for more of the kind found these. Deposits that can't be swept were all priced again in every Quay block. One veto sent every escaping user back at once. A height's history was forgotten at once.
Each leaver took a pass over the vault, and each gift a derivation for every tree of Quay's. An address that was opened late brought in every payment of 288 blocks. And a cheating leader could fill its block with requests
that each take a hundred times as long as a transfer.

## Options

| | why not |
| --- | --- |
| A cap at each site, such as 32 fares a block | It starves whatever sorts last, and the next loop that someone writes has none |
| Stop by the clock | Nodes would stop at different places |
| Have the tables count every access | No site could be forgotten, but any change to how a row is looked up would change consensus |
| **Costs worked out from the state, and a cursor** | |

`ledger/src/budget.rs` has three prices: a read, a write and a derivation. They are rough, and the benchmark below is what checks them.

- **Tasks.** Each has its own budget, so none starves another. One that runs out leaves its place in the `agenda` table, and leaders make blocks until that is empty.
- **Facts.** Spends are cut off by what they will cost to act on, in the order of the chain. The rest come in Quay's next block; before, they waited for Keelchain's. Quay takes no new height [until they are done](reviews-of-the-cures.md#credit-and-the-second-lock).
- **Claims.** The newly buried block is always examined whole, since that is what costs a bond. The five after it get what is left, so a flood can delay a report but not a slashing.
- **Requests.** Transfers, reclaims and withdrawals of one part are limited only by their number, so members' duties can't use up users' room. Duties have one budget and users' dearer requests another, and a block over either is invalid.

## The dearest block

    cargo run --release -p replica --example dearest_block -- 1 30

It starts from 40 operators, 10 of them leaving, 4,000 lots, 400,000 accounts and 200,000 escaping withdrawals. It fills Keelchain's blocks in 7 ways and Quay's in 10, with or without high fees and a reorg of 5, and
then mutates the dearest mix. Times are CPU time on an AMD EPYC virtual machine, without checking requests' signatures. Each row is one search.

| state | mixes tried | dearest block, in the ledger | with the trie | slowest facts, to work out |
| --- | ---: | ---: | ---: | ---: |
| The brief's: 813,660 rows | 40 | 408 ms | 471 ms | 197 ms |
| Ten times the rows, 8,121,982, for the same coins, on a crowded machine | 20 | 608 ms | 777 ms | 246 ms |

A voter does both, so at ten times the two worst cases together would pass a second; they came from different mixes. Founding that state takes 9 minutes.

The search is crude. Nearly the same mix measured 408 ms and 240, so noise steers it as much as cost does. It sends no Release, graph or seal, and no Sweep is signed in it.

## What is still not bounded

- **Single passes**: over the watched outputs for each set of facts, over the lots for each search for rolls or Escapes, and over the open plans. They grow with the state, but none is inside a loop without being charged.
- **One piece of work is never split.** The largest is verifying a held-back Sweep's graphs when it is buried, after the members who vouched for them have changed. That is about 10 ms a lot, so a deposit of 50,000 coins would take a second (derived).
- **A lot's covenant** takes 1.7 ms to derive, and is remembered instead of charged. A node that has restarted pays that once for each set of signers in the vault.
- **A queue of deposits that can't be swept** costs its task's whole budget in every block for as long as it lasts, and a new deposit waits one Quay block for each 12,500 ahead of it (derived).

## The signing deadline

A leader can leave a coordinator's requests out for its whole turn, and three cheats can lead in a row, so 12 s to sign meant little beside turns of 30. The ceremony now sets `signing_ms` to one turn more than the cheats have, 120 s, and refuses less.
Counting only other leaders' time would have kept 12 s, but the second cheat's turn counts as another's. The price is that a silent coordinator holds a deposit for 2 minutes of a 10-minute block.
