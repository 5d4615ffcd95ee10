# U20: No block came for 45 s after every node was killed

Component: sequencer and consensus
Status: open
Tests: none: it was seen once, and has not been repeated

## How it showed

In seed 1788 of [an independent check](../runs/promise-check-2027-01-k.md), at a load of about 400 on its machine. Thirteen withdrawals were late.

## What is known

A review's guess is that timeouts which have doubled four times stay so after their cause has gone, until eight quick views in a row. A loop of crashes didn't show that.

## What was tried

Seven sequencers and two operators were all killed 14 times, with no users, at loads of 110 to 360 on 18 cores. After seven plain restarts a block came within 6.4 s. After the other seven, each sequencer was also paused for nine tenths of 30 s, to make its timeouts grow. A block came within 1.8 s of the last pause.

By reading, timeouts start afresh in each process, so none outlasts a kill. They can then grow to 16 times, which makes a view last 26 to 38 s, so two failed views on a starved machine would explain it. That is still a guess: the first run's upgrade, load and loss of unflushed writes were not repeated.

## Where it stands

Our attempt to repeat it failed, so no fix has been tried.
