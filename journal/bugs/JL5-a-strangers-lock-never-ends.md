# JL5: A stranger's lock can keep `swap finish` running, or fill a maker

Component: wallet
Status: fixed
Tests: `a_strangers_locks_stall_no_restored_wallet_and_fill_no_maker`

An independent review found it by reading. A stranger locks one unit for a wallet, with a swap's memo that names one of its coins and asks for millions of confirmations.
The wallet spends that coin to itself, and waits for that depth. So `swap finish` never ends. A maker that starts while 256 such locks are open refuses every swap.
No coins are lost, and a restart ends it, since the coin is spent by then.

## Cause

`find_dropped` took up terms that `Terms::to_fund` would have refused.

There were two more of the kind. A lock could name dust that the stranger had sent to an empty wallet, which can never pay for its cancellation.
And the search read only the newest 2,000 locks, and called that whole. So 2,000 locks of one unit hid a real one whose funding was dropped, and its claimer could have had that mined after the lock's return. That one could lose coins.

## Fix

A lock is taken up only if the wallet could have funded it: by the checks that `to_fund` makes of its terms, and by what the wallet holds. Those that the maker never agreed to don't count towards its 256.
The search reads a month of locks, passes over small ones, and fails if it hasn't reached their end.

A stranger can still make a wallet that searches spend a coin to itself, by locking 0.001 coins for about 300 blocks.
