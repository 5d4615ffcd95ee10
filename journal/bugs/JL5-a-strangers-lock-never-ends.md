# JL5: A stranger's lock can keep `swap finish` running, or fill a maker

Component: wallet
Status: open
Tests: none

An independent review found it by reading. A stranger locks one unit for a wallet, with a swap's memo that names one of its coins and asks for millions of confirmations.
The wallet spends that coin to itself, and waits for that depth. So `swap finish` never ends. A maker that starts while 256 such locks are open refuses every swap.
No coins are lost, and a restart ends it, since the coin is spent by then.

## Cause

`find_dropped` takes up terms that `Terms::to_fund` would have refused.

## What was weighed

It could pass over terms with more than 12 confirmations, which no funder agrees to. That was not built.
