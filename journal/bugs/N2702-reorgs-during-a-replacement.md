# N2702: Deep reorgs around a sequencer's replacement can make a withdrawal late

Status: open
Tests: none

## How it shows

A run of 1,200 new seeds with `--replacing` had three late withdrawals. None has been tried on real processes.

In 1008941, a reorg of 5 holds a withdrawal up, and a reorg of 4 comes just after a replacement. The next block takes a Void of an undone batch, though two operators send Payouts of it. One of the withdrawal's two parts is still unpaid after 12 blocks.
1009398 has four reorgs of 4 or 5 within 11 blocks, and cheats. It was not traced, and may be [K17](K17-no-block-survives.md).

Both pass with the reorgs left out, and with the replacements left out. That proves little, since both also pass with wallets twice as large: any change shifts the dice. For the same reason no test replays them.

## Cause

Not found, and no fix has been tried. We first blamed the rule in `move_batons` that voids a late batch under an earlier seal, but that waits 12 blocks, and this withdrawal was 9 old.
The trace doesn't list a batch's withdrawals. So the voided batches may be the empty ones that move batons, with the withdrawal queued behind them.

## The third seed

1009070 looks like [N878](N878-late-batches-take-the-coins.md). With the veto on, the only honest operator has fronted 5.7 of its 8 coins, and makes no offer for a withdrawal of 1.9.
It still fails with no reorg or no replacement, and passes with the veto off or twice the wallet. We did not add up its reserves.
