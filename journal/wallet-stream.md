# One stream for a wallet

## The problem

An independent stress test of bb0feab3 found that one idle web wallet made 179 calls a minute, and that 1,500 of them saturated a relay.
The brief's 400,000 would have needed about 260 relays. The streams were no way out: each stream of crossings looked at the state twice a
second, so a node took only 256, and each stream of a balance was woken by every block. Past 4,096 connections, newcomers and those they
pushed out chased each other, and `/health` went unanswered.

## The design

One task in a node, the hub, compares Quay's newest state with the last that it saw, ten times a second at most. The tables skip what two states share,
so that costs what changed. It wakes the streams of the accounts that it finds, and each reads and proves its own news.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| What does a cursor point into? | The history, which all indexers number alike, and the archive's count of leaves. All else is state, and is sent afresh. | A log of events in each relay. Its numbers would mean nothing at another relay, and mempools differ. |
| Should a cursor hold digests, so that an unchanged wallet is sent nothing? | No. An opening always proves the balance and the roster. | A liar writes the cursor, so it could hide news at honest relays too. Without digests, opening anew is also the wallet's audit. |
| Events with proofs, or bells? | Proofs. A payment carries its outcome's. | A call for each payment's proof would load its block's outcomes from SQL, on the one history worker. The web wallet still uses events as bells for its lists, which also prove that none was left out. |
| What shows that a relay is alive? | One certified header for all streams, every 15 s, sent to 50 at a time. | A proof of each balance would make the work follow the listeners. |
| How is a stale relay told from a wrong clock? | By how much older headers are on arrival than the freshest was. | A limit on their age needs a right clock. "Is it higher?" lets a relay hand out old blocks one by one. |
| What does a full node do? | Refuses the listener and closes its connection. 2,048 connections are never listeners'. | Dropping an older one only makes that one call again. |

The two older streams of an account stay, since released programs use them.

## Measurements

Release build, on a quiet 32-core AMD EPYC. 12 sequencers, 40 operators and 12 watchers, 400,000 wallets, and 18 blocks of the peak at 2 s each, which is
300 times real time. The drain was cut to 9 blocks. The crowd is 15,000 wallets, spread evenly over the ranks with the busiest among them, all at one relay that is
pinned to 4 cores. That relay follows two others, which follow the sequencers, and which then kept indexes too. No TLS. Each row is one run.

A wait runs from the *date* of a payment's block, so it includes consensus. In every run nothing was missed or wrong, and the audit found no violation.

| run | wait p50 / p99 / max, ms | all caught up, s | sequencers' CPU, s |
| --- | --- | ---: | ---: |
| No relay, twice | | | 116, 109 |
| The crowd | 195 / 737 / 807 | 1.6 at first | 107 |
| Its relay is killed at block 12 | 197 / 922 / 4,005 | 6.1 | 111 |
| The crowd beside 26 more relays, which nearly fills the machine | 331 / **1,352** / 1,464 | 2.2 at first | 126 |
| Killed, and the 15,000 have *all* of the peak's traffic | 247 / **3,429** / 5,924 | 7.6 | 102 |

| one relay | cores | MiB |
| --- | ---: | ---: |
| No listeners | 0.33 | 590 |
| 15,000, with their share of the news | 0.60 | 1,220 to 1,290 |
| 15,000, with all of the news | 1.5 | 1,150, with a state of 15,000 wallets |

So 400,000 wallets need 27 relays, two above them and a spare (derived). Open files set the 15,000, not the processor. Sequencers serve two followers however large the crowd,
which costs less than two runs differ by. The 12% more in the fourth row came with the same two followers, so we put it down to the full machine, but didn't show that.
The web wallet's reads on news are not in the crowd's load. At the real-time peak they come to a few hundred calls a second over all relays (derived).

**The floor** for a wait is consensus, whose confirmations took 405 ms at p99, plus one execution of the block in each tier and the hub's 100 ms.

### Each change by itself

Dev profile, on 8 cores of a shared machine: 4 sequencers, 4 operators, the same traffic and crowd, relays that follow the sequencers, and a kill.

| | wait p99, ms | all caught up, s |
| --- | ---: | ---: |
| First version | 1,491 | 4.6 |
| Streams that are catching up queue apart, three at a time | 403 | 4.9 |

The longest wait was still 3,054 ms, since a stream that had queued called itself caught up with a block from before its wait. It now reads the head after the wait.
A later run of that size, behind two upstream relays with no index, gave p99 608 ms, a longest wait of 689, and all caught up in 11.5 s. The machine was busier and the
index had changed too, so those two changes have no figures of their own.
The same again, once the budget grew with the listeners, gave 554 ms, 575 ms and 9.2 s.

In Chromium on a devnet, whose page polled ten times as often as a real bridge's, an idle wallet made 1,580 calls in a minute before and none after (`idle.test.ts`).

## Wrong guesses

- We expected accepting 15,000 connections to be the danger. That took under 2 s. It was their queries for missed payments that held up everyone else's news, in the index's pool of four readers.
- We expected the stream to replace all polling. A browser test then waited for good for "Fee too low": fee estimates are nobody's news. The web wallet polls while a payment waits for its block.
- The listeners' memory was first simply added to the limiter's budget, so a flood of any calls could take it. `floods_leave_memory_bounded` caught a relay at 1 GiB. The budget now grows only as listeners come.
- A listener is charged 40 KiB, and measured 43.
