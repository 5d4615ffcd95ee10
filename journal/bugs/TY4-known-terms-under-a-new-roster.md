# TY4: A comeback ignores the Sweep of a returning depositor's next address

Status: open
Tests: `a_sweep_of_known_terms_under_a_newer_roster_shows_its_block` (expected to fail)

An independent test of [TS1](TS1-sweeps-that-a-comeback-ignores.md)'s fix imaged every member after a replacement. A user who had deposited before then deposited 7 coins at her new address. On the images Quay resumed unaided, and she was 7 coins short. It showed 2 times of 2, and the control held back.

This is a part of [N422](N422-images-of-disks-drop-blocks.md), whose argument said that such an address can't be derived. But a wallet's terms outlive a roster, and the old state holds both.

## What to try

`Traces` could derive every listed address's terms under the present roster. That is a key tweak for each of up to `addresses_max` addresses, which strangers can open for free, before every restart of all sequencers. So it needs to go in steps, as the reading of blocks does.
It was not reached, and would do nothing for a first deposit.
