# TY2: After a bump, `ceremony found` writes its old copy over the deed

Component: founding and recovery
Status: fixed
Tests: `a_deed_whose_funding_is_bumped_is_refused_until_it_follows_and_keeps_its_other_changes`

An independent test of [TW5](TW5-a-bumped-funding-kills-the-deed.md)'s fix ran `top-up` while `found` waited for a bumped funding. `found` then saved the deed as it had read it, and the top-up was paid again: 10 coins for a gift of 5. It showed 2 times of 2.

TW5's fix caused it. We had asked what a second process would find on Keelchain, and not what it would find in the file.

Each command now reads the deed again after its wait, and changes only its own part: `found` the funding, and `top-up` the rest. That cost nothing. The test edits `rescuers` during the wait, and was seen to fail.

The first case now stops early, at the new refusal of a replaced funding.
