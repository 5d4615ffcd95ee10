# JR3: One cheat can have every leader make a block in each slot, even under load

Component: sequencer and consensus
Status: open
Tests: none

An independent review found it by reading. Its cost was not measured.

A rejoining sequencer [asks for blocks](../pipelined-views.md#the-new-rule), and a cheat can ask all the time. The leader then neither lets requests gather nor waits for votes.
So a busy Quay makes a block every 50 ms, in place of every 200 or 300, and pays each block's fixed costs that much more often.

## Cause

A request for blocks makes the leader's deadline the present, and both waits end at that deadline.

## What was weighed

Haste could end only the wait for work, and leave the other two. A restarted node would then be silent for about 3 s on a busy Quay. That was not built.
