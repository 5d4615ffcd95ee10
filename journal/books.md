# Operators' and lenders' books

## The problem

In an independent review, an operator that had fronted 28 coins had two lines in its log, both from start-up. No command said what it had earned, where 34 of its 1,000 coins had gone, or when it would be repaid.
Taking profit meant leaving. And its exit stood at "leaving" for 100 blocks with no reason given.

## Where the books come from

A node may restart on an empty disk, Keelchain reorgs, and nodes keep only Quay's recent blocks. The costs below are reasoned.

| option | why, or why not |
| --- | --- |
| The node writes down what it does | It is lost with the disk. It also misses what happens while the node is down, since sequencers send its Payouts and Takes for it. |
| The node follows Quay's events | The same, and a snapshot skips them. Miners' fees aren't in them. |
| Quay keeps every operator's totals | Quay never sees a wallet's own payments or bumps. |
| Read the archive from an indexer | It has crossings, but no fees paid to miners. A lender would read 80 million leaves for a year at the peak. |
| **Read the key's history from Keelchain when asked, and the rest from Quay's state** | Chosen. Nothing is stored, and nothing runs between two requests. |

This works because a Payout already states its credit, in its nLockTime and nSequence, to keep [forks](forks.md) apart. Credit less the users' outputs is the fee earned.
Three calls do the rest: `getdescriptoractivity` for the key's three scripts, `gettxspendingprevout` for stakes that a Challenge took, and `getrawtransaction` for the value of a lot.
A reorg cuts a list in memory back to the fork.

What leaves no trace on Keelchain is a bounty, a lost bond, forfeited credit, and all that a lender does. For those Quay keeps running totals, in the table `tallies`, which no rule reads.
That is at most four small rows for each lender and three for each operator. Only a request that pays a fee, a slashing or a forfeit makes one.

Their dates, and the rule that each posting balances, came later: see [exact books](exact-books.md).

The return is on today's capital. A mean over time would need the history of the account on Quay, which nobody keeps.

## The console

| choice | why |
| --- | --- |
| A random token in a file | A token derived from the key could never be changed, and reading it would need the passphrase. |
| It only reads | A button that pays would make a browser tab worth the whole wallet. |
| Its own thread and port, and 32 connections | The API's port is public, and its threads sign. |
| Plain JavaScript, with labels sent by the node | One page serves both roles, and needs no build. |

## Taking profit

Quay bars an operator that spends a Payout's funding on anything else, which is why a second process must never use the key. But the node's own payments already solve this: they have Quay set their coins aside first.
`ferry operator send` does the same, and then reads back that no Payout got there before it. The node may still race it for a coin, and then one of two harmless transactions is refused.
We didn't have the node pay out everything over a threshold by itself. That would need a standing address in a file, where a mistake costs more.

## The check

    cargo test --release -p ferry --test cluster_audit books

plays `bin/ferry/tests/books.toml`: false claims and pins, four reorgs, a spike in fees, and two operators and both lenders restarted on empty disks. Every console is read each block.
In the first run all 338 statements agreed with the audit to the unit, the cheat's included (measured). The test then moves each of 27 figures by one unit, keeping the statement's sums right, and the audit must find all 27.

Any scenario can ask for the same, with `books_checked = 1` under `[expect_min]`. Six more with faults agreed in all of their 1,876 statements: `every-fault`, the tests' `advance-reorgs`, `outbid-challenges`, `veto-by-three`,
`batons-drained` and `pins-and-reorgs`. So did 15,483 in three runs of `trade-offs/peak-capital`, with 40 operators at the peak's traffic (all measured). No run with books has had an operator rotate its key.

Reading all 40 consoles in every 2-second block raised the CPU a crossing from 6.59 to 6.79 ms in one pair of runs, and from 6.79 to 6.89 in another (measured, and near the noise). Unread, a console is a listening socket.

## What went wrong

With its node down, `ferry operator books` showed an operator as sitting just after it had left. Nodes serve one snapshot to all who ask within 32 Quay blocks. The command now executes the blocks since.

## What is approximate

Stake outputs count at their face value, which includes the fees of splitting them later.

## What is left

- Nothing holds the expected dates against what happens.
- The first statement after a start reads every block since the founding. Keelchain answers from an index; Bitcoin Core would read each block.
- A seat that has rotated has two sets of books, and credit that passes between its keys shows as moved on Quay.
