# M2: Cheats that rotate their keys keep every wallet from giving out a deposit address

Status: fixed
Tests: `m2_cheats_that_rotate_cant_keep_wallets_from_having_a_deposit_address`, `m2_a_rotation_keeps_addresses_from_wallets_for_twelve_blocks_at_most`

## How it showed

With one honest operator of 40, and 60 rotations by the others, wallets had an address in none of a month's 4,320 blocks.
Even one rotation left them with none for a day.

## Cause

Wallets wait for the newest roster's announcement to be buried. An operator posted only in its own turn, which came every 160 blocks
or more, and posted the oldest announcement first.

## Fix

The newest goes first, and once it has been lacking for one turn of 4 blocks every operator posts it. The same month now has an address
in 4,302 blocks, and one rotation costs 9.

## Cost

If the operator whose turn it is stays idle, each of the others burns 0.001 coin for that roster.

Each new key still pauses new addresses for about 9 blocks. Cheats that spread their 78 rotations and 30 joins a month can so take
nearly a quarter of the time, in pauses of an hour and a half (derived). Addresses that were given out earlier work throughout.

## What was weighed

Wallets could go on giving the older roster's address for a day. But the new key may be the only honest one, and those coins could then be stolen.
