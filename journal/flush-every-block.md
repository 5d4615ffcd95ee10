# Followers flush each block before they tell of it

## The problem

The ceremony and `config/` had operators and relays flush lazily, and lenders rarely. A killed one lost up to 10 s of blocks that it had served, proved and paid on.
"It can fetch them again" holds only while a sequencer has them, and these nodes are [the witnesses](original-folders.md) for the case in which none has ([N271](bugs/N271-clean-stop-drops-last-blocks.md)).

## Options

| option | why not |
| --- | --- |
| Flush at a clean stop | That was the first fix. A power cut is the case that matters |
| Flush lazily, and publish only what is flushed | It adds up to 10 s to every payment |
| Flush as soon as blocks stop coming | A power cut takes the follower at the same moment as the sequencers |
| **Flush before publishing** | Built: it was the library's default all along |

The commits are grouped already. A follower takes every run that has arrived, up to 64, and writes them in one transaction, so a slow disk makes groups larger and doesn't make the node fall behind.

A configuration that says `"lazily"` now gets `every_block`, since the ceremony wrote that word for every operator. Only a sequencer's replica is still lazy: its engine has flushed each block before the replica sees it.
`"rarely"` stayed at first, for benchmarks that were short of CPU, and was [deleted later](one-mechanism.md#one-way-to-check-a-root).

## Cost

`cargo run -p replica --example follow -- 100000 TRANSFERS BLOCKS [lazily]` gives a follower's CPU a block, with no grouping. These are single runs of the optimised dev profile on a crowded machine, so a tenth is noise.

| transfers a block | files | lazily | every block |
| --- | --- | ---: | ---: |
| 1 | in memory | 361 µs | 415 µs |
| 1 | on a disk | 417 µs | 869 µs |
| 300 | in memory | 13.0 ms | 11.7 ms |
| 300 | on a disk | 12.5 ms | 13.9 ms |

A flush costs about 0.45 ms of CPU. At Quay's fastest, 20 blocks a second, that is under 1% of a core (derived). Full blocks cost no more than before, since a lazy replica flushed at each 64 KiB anyway.
A small block also reaches the node's callers one sync later: the median on the disk went from 0.4 ms to 1.2.

A lender now keeps the state's trie and checks every root, as operators and relays do. [That](no-trie.md) was 15% of an operator's CPU, and was not measured for a lender. Nor was a whole cluster at the peak.
