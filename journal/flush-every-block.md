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
`"rarely"` stays, for benchmarks that are short of CPU.

## Cost

Measured below.
