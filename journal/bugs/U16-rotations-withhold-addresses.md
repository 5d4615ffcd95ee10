# U16: Rotations withhold addresses

Component: rules
Status: open
Tests: `rotations_keep_no_wallet_from_an_address_for_two_hours` (expected to fail). The false announcements have none.

## How it shows

A review found both in the project's own limits. After a rotation, wallets give out no address until the new roster's announcement is buried, and eight rotations may follow each other: 16 hours.
And a client reads 100 pages of announcements from a relay, which [400 burned coins](H9-false-announcements.md) would fill.

## Weighed, and not built

- *A rest after every seating* would still withhold addresses half of the time, and keep a stolen key seated for four hours after anyone's rotation.
- *Giving out the older roster's address* is unsafe, as the rotated key may have been the only honest one.
- *Relays that filter announcements* need a signature that every roster's operator can make and that the founders' keys vouch for. Those already posted have none.

## Tried, and not kept

A rest after every seating was then tried. The test that is expected to fail passed, so addresses were withheld for 12 blocks at most.
But five tests of seats failed, among them `the_rotations_of_others_keep_nobody_from_replacing_a_stolen_key`. They make a second seating soon after a first, which then has to wait 24 blocks.
So after anyone's rotation or joining, a stolen key would keep its seat for four hours, where that now takes eight seatings in a row. We would rather have deposits wait, and undid it. Nothing was tried for the false announcements.
