# The archive of finished crossings

**The problem.** Every node kept every finished crossing in memory for 288 blocks, at about a MiB for each block of the peak, and then nobody had it.
Sequencers held 0.9 GiB after [1,000 blocks](runs/several-machines.md#a-thousand-blocks-at-the-peak) (measured), and a user's history ended after two days.

**The decision.** A finished crossing is appended to a Merkle mountain range, whose peaks are one row, and its own row goes 12 blocks later. An optional indexer keeps the rest, and [so now does every operator](operators-keep-the-archive.md).
[The page on Quay's state](../docs/internals/state.md#the-archive) has the rules and the attacks.

## Options

All reasoned.

| choice | options | why |
| --- | --- | --- |
| How an old crossing is proved | Under the header of its day; in a trie on every node's disk; **in a mountain range** | An old header needs an old committee, whose keys may have leaked. A trie proves absence too, but puts I/O under the ledger, and every node pays for all of history. |
| The range's code | Our own; commonware's; **`ckb-merkle-mountain-range`** | It is small and synchronous, and takes any hash and store, so the peaks alone can be its store. We give it one mountain at a time. A proof is then a plain Merkle path, which the TypeScript client checks in 10 lines. |
| The database | redb; rusqlite; Diesel; **sqlx** | An explorer will want SQLite and PostgreSQL through one library, with migrations, under an async server. [The history](history.md) has both. |
| How an indexer learns of leaves | Events; polling the newest state; **each block's state, before the replica writes that block** | Events are lost in a crash. A follower that catches up takes 64 blocks at once, so rows come and go between two polls. Written ahead, the index is never behind its replica, and a kill needs no repair. |
| When a leaf is appended | When its row leaves; **when it ends** | An indexer whose disk fails has 12 blocks in which the state can still give it the leaves, in order. |
| Filling a gap | Download it all and compare the peaks; a proof for each leaf; **one path for 1,024 leaves** | The left siblings on a leaf's path are the peaks of all that came before it. So a liar is caught after 200 KB, and nothing unchecked is stored. |

## What we found on the way

- **A row must not change once it is a leaf**, and three things could change one. A withdrawal's links move as its neighbours leave, so leaves have none. Its timeout could be moved after it had ended. And the cap on dust deposits could remove a refunded one early.
- **Twelve blocks can pass in a moment** while Quay catches up. So the stay is counted from Keelchain's real height, as timeouts are.
- **The wallet's walk down an account's withdrawals stopped at a row that had just gone**, which would have hidden older open ones from `reclaim`. It now starts again.
- **The web app showed a deposit as waiting for its mint** if it had no row and its Sweep was buried.

## Results

All measured, one run each, on one 8-core AMD EPYC. `scenarios/long-peak.toml` has the peak's crossings and transfers with a tenth of its reads, 4 sequencers, 3 operators and **0.8-second blocks**.
It passed: 1,001,396 deposits and 2,003,016 withdrawals in 2,000 blocks, with no broken promise.

| mean over the 100 blocks from | 0 | 500 | 1,000 | 1,500 | 1,900 | most at any time |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| a sequencer's memory, MiB | 406 | 595 | 644 | 682 | 701 | 724 |
| an operator's | 316 | 494 | 521 | 559 | 587 | 631 |
| the largest sequencer's disk, MiB | 151 | 730 | 746 | 764 | 775 | 777 |

**Memory stayed under 768 MiB, but it is not flat.** In the second half it grew 9% in sequencers and 13% in operators, against our aim of 2%. Disk grew 4% once the block log had reached its limit.

**We blamed open addresses, and that was mostly wrong.** A second run, of 1,400 blocks with `--set addresses_max=30000`, stopped them growing before block 400:

| from block 700 to block 1,300 | sequencers' memory | operators' memory | sequencers' disk |
| --- | ---: | ---: | ---: |
| addresses grow | +6.7% | +5.7% | +2.0% |
| addresses don't | +6.3% | +4.1% | +1.0% |

The state itself was nearly flat in that run. At five counts it held about 9,000 deposits and 18,000 withdrawals, where [288 blocks' history](memory.md) held 330,000, and from block 655 to 1,180 its large tables' encoded rows grew by under 2%.
So most of the creep is not rows. We suspected the allocator's partly empty pages. *A [count of live bytes](memory.md#what-still-grows) later showed that it was the addresses after all.*

An indexer followed that second run, and was killed with SIGKILL 12 times at random. After 1,073,878 leaves it had no gap, and took 378 bytes a leaf, or 30 GB a year at a standing peak (derived).
It held about 400 MiB and used a third of a core. With proofs, over loopback, an old withdrawal took 2.4 ms (14 at p99) and a page of 25 took 6.7 ms (35 at p99).

## What is left

- **Open addresses grow until `addresses_max`**, 500,000. We didn't lower that or close idle ones: a payment to a closed address is not minted until its owner's wallet opens it again.
- The index of outcomes is bounded by the block log's `history_bytes`, which the peak reaches near block 500.
- The API still has an index in memory of the state's deposits by account. It now holds about 19 blocks' worth. Without it, a node that is no indexer could list no deposits.
- Nothing proves that an indexer's list is whole. A count in each account's row would, for one more write a crossing.

## What a second reader found

It read the code and ran nothing. Only the first cure has a test of its own.

- **The wallet asked indexers through a client that knew of no handover**, so a retired committee's keys could show an open withdrawal as paid. That client now gets the wallet's handovers, and the state's row wins.
  A third reader saw that this was not enough, since those keys could still certify a height from their own time. The header must now be from a committee that is [still believed](reviews-of-the-cures.md#the-archive-and-retired-keys): `nor_by_an_archive_that_they_certify_…`.
- **Both wallets read a withdrawal's number of parts from its first row**, which may have left. One then left parts out, and the other threw an error that invited a second payment. They now work it out from the amount.
- **With no indexer, the command line called a swept deposit minted.** It now says only what Keelchain shows.
- **An indexer with a gap answered**, so `status` didn't warn that crossings may be left out. Its answer now says so.
