# K28: Each cheating operator can hold a lot for a week, and with it a leaver's bond or a replacement

Status: open
Tests: `a_second_cheat_does_not_hold_the_lot_for_a_second_week`

## How it shows

The first reviews listed it, from the project's own documents and journal.
One cheat's claim lapses after a week, a second cheat reserves the lot at once, and the next replacement is refused again. With one cheat it goes through.
Failed migrations can also leave little time for claims (reasoned).

## Cause

A lapsed lot can be reserved again at once.

## What to try

Send it to migration first.
