# NW2: A minority that passes over a leader leaves a bare quorum short of votes

Component: sequencer and consensus
Status: fixed
Tests: `a_leader_is_passed_over_by_all_or_none_whatever_each_has_counted_itself`

## How it showed

In [`bad-week`](../runs/bad-week.md#absences-that-overlap) with nine or ten voters, three or four sound leaders in a row made a block for the same height, and most of those views took over a second.
That run's votes were not logged, so the cause is taken from [N2800](N2800-a-split-view-waits-out-its-timeout.md), whose fix only shortened such views.

## Cause

Each node counted leaders' strikes for itself, and forgot them at a restart. A split view then gave the sound leader more strikes, at some nodes only.

## Fix

Each call for an echo carries its sender's counts, and one goes out whenever they change. A node goes by the fourth highest count for each leader, so all agree, and one that has restarted learns from its peers.
Three cheats can't raise that count, nor lower it below what four honest nodes count. A peer that has said nothing is taken to agree, so a lone node behaves as before.

In a run with every vote to skip logged, 111 turns were passed over by some node. In 105 all who voted agreed, in 3 all but one, and in 3 a single node did so.

| not chosen | why |
| --- | --- |
| A leader with strikes gets a short time to propose | A starved leader takes up to 300 ms, so nodes would still differ. |
| Forgive a leader that votes again | A cheat can vote, and then stall each of its turns. |

## Cost

A dead node's last counts stay until it returns. With turns of 30 s nobody is passed over, so none of this applies there.
