# TY4: A comeback ignores the Sweep of a returning depositor's next address

Component: sequencer and consensus
Status: fixed
Tests: `a_sweep_of_known_terms_under_a_newer_roster_shows_its_block`, `members_on_images_from_before_a_returning_depositors_next_address_wait_for_consent`

An independent test of [TS1](TS1-sweeps-that-a-comeback-ignores.md)'s fix imaged every member after a replacement. A user who had deposited before then deposited 7 coins at her new address. On the images Quay resumed unaided, and she was 7 coins short. It showed 2 times of 2, and the control held back.

This is a part of [N422](N422-images-of-disks-drop-blocks.md), whose argument said that such an address can't be derived. But a wallet's terms outlive a roster, and the old state holds both.

## Fix

A [Quay commitment](../quay-commitments.md) to the block that lists a deposit goes ahead of its Sweep, whatever its address.
Deriving every listed address's terms under the present roster was weighed. It is a key tweak for each of 500,000 addresses that strangers can open for free, and does nothing for a first deposit.
