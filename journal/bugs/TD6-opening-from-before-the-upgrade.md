# TD6: A free opening from under rules 3 can still land twice

Status: open
Tests: `a_free_opening_from_under_rules_3_cannot_undo_a_later_choice`

## How it showed

An independent test repeated [QC10](QC10-free-opening-lands-twice.md) with an opening that was executed before the upgrade. It ends 30 days after an upgrade, when the last such request expires.

## Cause

The conversion leaves `fast_openings` empty, as the old state doesn't say when its openings expire.

## What was weighed

Its test is expected to fail, and no cure was built. Our wallets' openings expire within minutes, so it takes one that was signed by hand.

- The conversion could give every address a row that expires 30 days after the halt. But a halted state can't be told from one of rules 4, so converting it must change nothing.
- Turning `fast` off could write such a row. That misses an address that was turned off before the upgrade, which looks just like one that was never fast.
