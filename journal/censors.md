# Ending a censor's turn

## The problem

A leader that made valid, empty blocks kept its whole turn. With the tests' turns of 0.1 s nobody noticed, and in `long-turns` the censors also equivocate, which ends their turns.
An independent check played three censors that do nothing else, at the brief's 30 s (`check/long-turns-censors-no-watcher`). 10,435 requests waited over the audit's 30 s, and the longest 49 s. Three that sit side by side would make it 90 s.

We knew of this, and had a test that expected it. We had taken it for the price of taking turns.

## Options

| option | why, or why not |
| --- | --- |
| Shorter turns | The brief asks for 30 s. |
| Raise the audit's limit to three turns | It would hide a quarter of every round, in which nothing is confirmed. |
| Refuse any block that leaves out an old request | A cheat sends one request to one honest sequencer, and another to a second. Every leader then lacks one, and with the cheats abstaining no block has a quorum, for good (reasoned). |
| Refuse only blocks that are nearly empty | A censor pads its blocks with its own free duties. |
| **Refuse a block once a request has been at the front of its queue for 5 s of the leader's turn** | Chosen. Every turn's first 5 s are safe from it, so it can shorten turns but not halt Quay. A leader that works through a backlog takes the fronts first, and isn't refused. |

## What is left

- Cheats can use the rule to cut honest turns to 5 s, and by abstaining can make each end in a timeout of 2.4 s (reasoned).
- A leader that takes only the first 16 requests of each queue keeps its turn. Its blocks then look like overload, so users may be [turned away](load-shedding.md).
