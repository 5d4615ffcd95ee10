# Flat memory

## The problem

After 1,000 blocks at the peak a sequencer held 1.3 GiB and was still growing, against an aim of 1 GiB. We blamed the list of deposit
addresses and the vault, because those are what never shrinks. That was wrong.

## Where it was

The state's memory hardly depends on how many operators there are, so the trials had 4 sequencers and 2 or 3 operators at the peak's
load, with 1-second blocks. This opens a stopped node's disk and weighs each table:

```sh
cargo run --release -- bench SCENARIO.toml --out out --keep-disks
cargo run --release -p replica --example census -- out/cluster/genesis out/cluster/sequencer-0/data/replica
```

| after 400 blocks and a drain | rows | MiB, without the trie |
| --- | ---: | ---: |
| withdrawals | 219,864 | 61 |
| accounts | 400,007 | 44 |
| deposits | 109,937 | 35 |
| what to forget, and when | 436,629 | 33 |
| addresses, in three tables | 36,246 each | 13 |

Depositors are skewed, so 200,000 deposits had used only 36,000 addresses. The surprise was that the whole replica, freshly opened, took
**467 MiB, while the node that wrote it had held 1,044**. A heap profile of a shorter run agreed: about 210 MiB live in a process of 470.

## What we changed

**The state.** Each row also costs a leaf of the trie, which is larger than a reminder to forget something. Those reminders are now pages of
128. Large rows now sit behind a pointer, since a tree's nodes are half empty when keys come in order.

**The allocator.** Blocks are executed by whichever thread of a pool is free. Each rewrites a few rows on many pages, and by default a page goes
back to the thread that filled it, so its holes wait for that thread. The four trials ran at once on four like machines, one run each:

| largest sequencer, MiB, at about block | 100 | 300 | 500 | 600 | its CPU over Keelchain's |
| --- | ---: | ---: | ---: | ---: | ---: |
| before any change (on another machine) | 606 | 965 | | | |
| smaller state | 518 | 793 | 905 | 958 | 1.53 |
| and no huge pages | 450 | 711 | 849 | 923 | 1.51 |
| and no thread takes a page back | 481 | 669 | 718 | 735 | 1.50 |
| **and none keeps a full page** | 458 | 666 | 701 | 729 | 1.48 |

Keelchain's process does the same work in each, so the last column takes out the machines' differences: sharing pages costs nothing that we
could measure. We expected huge pages to be the cause, and they were worth 4%. The other way round, *any* thread taking a page when it frees
something there, was worse than the default (652 against 561 MiB at block 100, before the state was changed). jemalloc was no better than
mimalloc's default. The option that the trials used is read before `main` runs, so the code sets a limit of zero on the pages taken back instead.

**The default for real deployments.** Finished crossings were kept for six times `refund_blocks`. That is 288 blocks in tests, but 1,728 in
production, so the tests measured a sixth of the real history. It is now two days in both. Moving them to disk would keep more, but they are
rows under the state's root, which is what lets a wallet check them.

## The result

[A thousand blocks at the peak](runs/several-machines.md#a-thousand-blocks-at-the-peak), with all 64 nodes, ended with 831 MiB in the largest sequencer.
It still creeps, by about 7 MiB in 100 blocks. From the census, new addresses account for part of that, and they stop at `addresses_max`.
The simulated Keelchain keeps every block in memory, and is not flat. With 4,000,000 wallets a node is still over 1 GiB.

## Later runs

Finished crossings have since [left the state](archive.md).

A flood of unfinished calls took a sequencer to 524 MiB, over its test's limit of 512. A call paid for its body's bytes, but its buffer grew by doubling, and the spare room was free. Now that
it pays for that too, five runs took 364 to 443 MiB.

At `38e7c09` a sequencer reached [935 MiB over 1,000 blocks](runs/several-machines.md#a-thousand-blocks-at-the-peak), about 100 more than before, and was still growing. We haven't found why.

## What still grows

**Open deposit addresses, and nothing else that we can see.** A build whose allocator counted live bytes by size ran `scenarios/long-peak.toml` twice on one 8-core machine, the second time with `--set addresses_max=30000`.
Each figure is one node's mean over a tenth of the run, in MiB.

| | resident, at the middle | at the end | live, at the middle | at the end |
| --- | ---: | ---: | ---: | ---: |
| a sequencer | 635 | 696 | 277 | 319 |
| with addresses capped | 633 | 642 | 253 | 258 |
| an operator | 543 | 619 | 277 | 313 |
| with addresses capped | 513 | 532 | 246 | 248 |

In the first run, what grew was four sizes of object that come with each address, and the trie's buckets: about 1 KiB an address (derived).
So our aim of 2% in the second half is missed, with 10 to 14% until `addresses_max` is reached and 1 to 4% after. At its 500,000 that is some 500 MiB (derived).

Closing idle addresses would flatten it at once. We haven't, because a payment to a closed address isn't minted until its owner's wallet opens it again, and exchanges pay old addresses.

**Wrong guess:** that the allocator's empty pages were creeping. They are over half of a node, but they had all but stopped growing by block 800. An [earlier trial](archive.md#results) with capped addresses grew 6% from block 700 to 1,300, and this one did not.

## With the bounds set low

Two runs of the peak's traffic had 4 sequencers, 400,000 wallets and about one block a second, on 4 cores of a shared machine. The first was `4671558f` in the release profile, with the default bounds.
The second had [the smaller trie](ten-million-wallets.md) in the dev profile, `--set addresses_max=30000` and 64 MiB of `old_blocks_bytes`. Both were meant for 2,000 blocks, and were ended early because the machine ran short of memory.
Figures are MiB, each the median of one node's samples.

| up to block | 400 | 600 | 800 | 1,000 | 1,200 | 1,400 | 1,800 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| Defaults: a sequencer's memory | 798 | 822 | 912 | 924 | 924 | 991 | 1,069 |
| an operator's | 605 | 654 | 727 | 764 | 771 | 796 | 841 |
| a sequencer's disk | 390 | 647 | 865 | 980 | 1,087 | 1,238 | 1,399 |
| an operator's | 347 | 532 | 611 | 629 | 644 | 661 | 685 |
| Low bounds: a sequencer's memory | 856 | 915 | 988 | 986 | 1,027 | 1,024 | |
| an operator's | 771 | 798 | 878 | 873 | 915 | 930 | |
| a sequencer's disk | 430 | 599 | 810 | 883 | 926 | 929 | |
| an operator's | 384 | 496 | 597 | 606 | 616 | 630 | |

Each file was sampled by itself. The log stopped at 382 MiB, old blocks at their bound, and the engine's folder near 370. **With the defaults, two things are still growing at block 2,000**: old blocks, towards 16 GiB, and open addresses.
Both bounds are defences, for an absent operator and for a payer to an old address, so we left them. With low bounds the last 600 blocks still added 4 to 6%.
Rows that come with a wallet's first crossing, and the vault's lots, are the growth that we know of; we didn't weigh them.

The second run's nodes were larger than the first's. They were short of CPU, and [kept their last eight states](ten-million-wallets.md#wrong-guesses) however large the blocks were, which has been changed since.
After block 1,400 other work took most of their cores, and a sequencer reached 1,375 MiB.

**A third of a node is the allocator's huge pages.** Four relays followed that cluster side by side for 100 s. The default ended at 831 MiB, and `MIMALLOC_ALLOW_THP=0` at 557, for 4% more CPU.
Keeping huge pages but purging parts of them gave 665, and a tenth of the purge delay added nothing to turning them off.

## Two thousand blocks

`long-peak` ran to its end with the peak's traffic in each block, but only 4 sequencers and 3 operators. It had `--set addresses_max=30000` and 128 MiB of `old_blocks_bytes`, so that both bounds were reached, and [the rule on huge pages](huge-pages.md).
Other work filled the shared machine four to ten times over from about block 650. Quay refused 2.1 million calls, and made 2.58 of the 3.0 million crossings.
**The run failed**: 17,394 withdrawals were late, the first of those listed at Keelchain's block 1,992, when Quay made a block in 2 s. No other promise broke.
An earlier run, of `ce519b2e`, was starved throughout, made 1.2 million crossings, and failed in the same way.

| MiB, over the 200 blocks up to | 400 | 800 | 1,000 | 1,200 | 1,400 | 1,600 | 1,800 | 2,000 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| A sequencer's memory, median | 735 | 752 | 726 | 784 | 788 | 830 | 832 | 809 |
| An operator's | 623 | 757 | 803 | 854 | 859 | 874 | 776 | 746 |
| A watcher's | 44 | 43 | 45 | 44 | 44 | 44 | 44 | 44 |
| A sequencer's disk | 462 | 941 | 974 | 1,023 | 1,067 | 1,084 | 1,147 | 1,145 |
| An operator's | 394 | 601 | 602 | 621 | 629 | 633 | 650 | 650 |

Each fall in memory is a node giving up huge pages, so those rows flatter. With the backlog at the end, the peaks were 1,239 and 1,115.
Heap profiles of one sequencer and one operator say what is live. They are samples, good to a few MiB.

| MiB, at about block | 400 | 800 | 1,200 | 1,950 |
| --- | ---: | ---: | ---: | ---: |
| All that is live in a sequencer | 342 | 423 | 435 | 497 |
| in an operator | 352 | 404 | 459 | 506 |
| The sequencer's trie | 132 | 157 | 158 | 169 |
| Its accounts' gaps in nonces | under 16 | under 19 | under 19 | 57 |

**Neither memory nor disk is shown flat, but what grew has a cause and a bound.**

- Each refused request leaves a gap in its account's nonces, which is kept for 30 days. That was most of the late growth, and comes of the overload.
- A wallet's first crossing adds a row. 194,000 of the 400,000 had crossed by the end, for 12 MiB and their part of the trie.
- The engine keeps 2,048 of Quay's blocks, whatever their size. They grew as Quay slowed, and its folder with them, from 356 to 509 MiB.
- The log had stopped at 384 MiB and old blocks at 128 by block 800. A checkpoint's file went from 105 to 129.

With the default bounds, old blocks and open addresses would still be growing. A run on an idle machine has yet to be made.
