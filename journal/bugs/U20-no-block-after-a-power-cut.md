# U20: No block came for 45 s after every node was killed

Status: open
Tests: none: it was seen once, and has not been repeated

## How it showed

In seed 1788 of [an independent check](../runs/promise-check-2027-01-k.md), at a load of about 400 on its machine. Thirteen withdrawals were late.

## What is known

It was not reached. A review's guess is that timeouts which have doubled four times stay so after their cause has gone, until eight quick views in a row. A loop of crashes didn't show that.
