# Ending a censor's turn

This rule has been replaced by [one on how much a wait may grow](turn-watch.md).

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
| **From 5 s into a turn, refuse a block that leaves out a queue's oldest request, if that has waited as long** | Chosen. Every turn's first 5 s are safe from it, so it can shorten turns but not halt Quay. A leader that works through a backlog takes the oldest first, and isn't refused. |

We first checked the oldest 16 of each queue, against a fixed 5 s. An independent review reasoned that this would refuse honest leaders on starved machines, whose blocks may hold only 256 requests and take seconds. So the time now doubles with the timeouts.

## What is left

- Cheats can use the rule to cut honest turns to 5 s, and by abstaining can make each end in a timeout of 2.4 s (reasoned).
- An honest leader can lose the rest of its turn over a request that reached it late, or that its block had no budget for (reasoned).
- A leader that takes only the oldest request of each queue keeps its turn, [if it also fills its blocks](bugs/K19-trickling-leader.md). Its blocks then look like overload, so users may be [turned away](load-shedding.md).
