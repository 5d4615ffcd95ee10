# U16: Rotations withhold addresses

Status: open
Tests: `rotations_keep_no_wallet_from_an_address_for_two_hours` (expected to fail). The false announcements have none.

## How it shows

A review found both in the project's own limits. After a rotation, wallets give out no address until the new roster's announcement is buried, and eight rotations may follow each other: 16 hours.
And a client reads 100 pages of announcements from a relay, which [400 burned coins](H9-false-announcements.md) would fill.

## Weighed, and not built

- *A rest after every seating* would still withhold addresses half of the time, and keep a stolen key seated for four hours after anyone's rotation.
- *Giving out the older roster's address* is unsafe, as the rotated key may have been the only honest one.
- *Relays that filter announcements* need a signature that every roster's operator can make and that the founders' keys vouch for. Those already posted have none.
