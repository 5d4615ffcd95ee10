# M2: Cheats that rotate their keys one after another can keep wallets from giving out a new deposit address for days on end

Component: operator
Status: fixed
Tests: `m2_rotations_one_after_another_keep_addresses_from_wallets_for_under_a_day`, `m2_cheats_that_rotate_cant_keep_wallets_from_having_a_deposit_address`, `m2_a_rotation_keeps_addresses_from_wallets_for_twelve_blocks_at_most`, `m2_cheats_that_rotate_in_every_block_keep_an_honest_rotation_waiting_under_24_blocks`, `the_rotations_of_others_keep_nobody_from_replacing_a_stolen_key`, `a_seat_is_kept_for_a_nominee_for_a_day_after_the_rest_and_no_longer`

The pauses can no longer be joined up for a day. Each new key still makes one, as Cost says.
The first fix could keep the owner of a stolen key from rotating for 23 blocks, while its thief left with the bond. The last section ends that.

## How it showed

The first independent reviews found it.
With one honest operator of 40, and 60 rotations by the others, wallets had an address in none of a month's 4,320 blocks.
Even one rotation left them with none for a day.

## Cause

Wallets wait for the newest roster's announcement to be buried. An operator posted only in its own turn, which came every 160 blocks
or more, and posted the oldest announcement first.

## Fix

The newest goes first, and once it has been lacking for one turn of 4 blocks every operator posts it. The same month now has an address
in 4,302 blocks, and one rotation costs 9.

After the review below, Quay also makes new keys rest. Once keys have been seated at 8 heights, each under 24 blocks after the last, the next waits until 24 have passed.
So wallets go without an address for 96 blocks at most, and then have one for 12 at least (derived).

## Cost

If the operator whose turn it is stays idle, each of the others burns 0.001 coin for that roster.

Each new key still pauses new addresses for about 9 blocks. Cheats that spread their 78 rotations and 30 joins a month can so take
nearly a quarter of the time (derived). Addresses that were given out earlier work throughout.

A join or a rotation can be refused as too early for up to 23 blocks, even if the old key is exposed. Leaving never waits. The 8 heights after a rest are open to all, so cheats can't add to that wait.

## What was weighed

Wallets could go on giving the older roster's address for a day. But the new key may be the only honest one, and those coins could then be stolen.

## Review

An independent review found that the pauses can be joined up. With each rotation made just before the last announcement was buried, 16 of them left wallets
with no address for a whole day, so 78 give five days (derived). No operator can post fast enough, since burial alone takes 6 blocks.
Seating keys only in one block of every 36 would make shorter pauses, but every rotation would have to hit that block.

By reading: a reorged announcement is lacking again and is posted again, and an operator's other payment holds one up only until that is mined.
The test's cheats now each rotate twice at most, which changes nothing in the earlier tests.

A second review read that change to `blocks_with_an_address`, and found it as strict. In each earlier test the same cheats rotate in the same order, none more than twice.

An independent tester had four seats rotate twice each on real processes. A fifth's `rotate --stolen` was then refused for 23 blocks and accepted at the 24th, as Cost says. By reading, that refusal is in a block, so it warns the thief, who can leave with the bond meanwhile.

## A seat is kept for its nominee

The loss came from a refusal that was public and changed nothing. A rotation that arrives during a rest is now checked in full and accepted as a nomination: until a day after the rest,
the seat can go to that key alone, and `leave` is refused. `rotate` waits, and asks again when the rest ends.

| option | why not |
| --- | --- |
| Send nothing until the rest is over | It warns no thief, but one that needs no warning has 23 blocks in which to leave. |
| Never make a rotation wait | The rest exists because of cheats' 78 rotations a month. |
| Queue the rotation, and have Quay seat it when the rest ends | A seat would change in a block with no request for it. The audit, which keeps its own books of seats by requests, and every reader of outcomes would need a second path, to save one repeated request. |
| Keep the seat for good | A nominee's key that is lost would hold the seat and its bond for ever. |

A nomination seats no key, so it pauses no address. The thief can still spend the old key's coins and balance during the wait, as it could before the owner noticed.
