# K28: Each cheating operator can hold a lot for a week, and with it a leaver's bond or a replacement

Component: rules
Status: fixed
Tests: `a_second_cheat_does_not_hold_the_lot_for_a_second_week`, `nor_do_cheats_that_sign_no_migration_hold_it_for_a_week_each`

## How it shows

The first reviews listed it, from the project's own documents and journal.
One cheat's claim lapses after a week, a second cheat reserves the lot at once, and the next replacement is refused again. With one cheat it goes through.
Failed migrations can also leave little time for claims (reasoned).

## Cause

A lapsed lot can be reserved again at once.

## Fix

- After its first lapse a lot takes no claim for 12 blocks, so a migration has the first chance, if Quay has a stake output for one. It can be redeemed meanwhile.
- A cheat that is one of the lot's signers can refuse that migration. So each further claimant of the lot has half as long as the last before its claim lapses, though none lapses within a week of the replacement.
  Any number of cheats then hold a lot for three weeks at most (derived), where 39 could hold it for 39.

A leaver's bond already waited only a week for others' claims.

## Cost

After four or more claimants, an honest claim on an old lot may lapse before its Take is due. It stays valid, but another operator may claim the lot beside it. The loser pays its fees, and is repaid on Quay.

## Review

An independent tester only read this, and found no way to lose a bond or credit by it. After six or more claimants, claims lapse so soon that several honest operators may claim one lot, and each loser's credit becomes a balance that backs no claim. An operator also doesn't keep the fee coin of a lapsed claim's Release from other uses (`Funds::new`), so it may need a new approval.
