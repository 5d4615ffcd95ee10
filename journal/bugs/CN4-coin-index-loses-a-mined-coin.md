# CN4: A relay's index of coins loses buried ones

Component: web app
Status: fixed
Tests: `a_lagging_nodes_mempool_neither_unmines_a_coin_nor_takes_it_away`

## How it showed

An independent test broke connections to the first of two Keelchain nodes. The relay ended with 18 of a wallet's 30 coins, and was healthy.

## Cause

The mempool came from the lagging node, and the tip from the other. Mined outputs were marked as waiting, and deleted when they left the mempool.

## Fix

Only blocks change a mined row. The test was seen to fail without the fix, and the first case, run again on real processes, passes.

## Cost

An earlier checkpoint may hold such a loss, so it is not taken, and each relay reads the chain once more.
