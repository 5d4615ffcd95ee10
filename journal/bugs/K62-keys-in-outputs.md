# K62: After three replacements, one absent or lost sequencer key holds up or ends claims on old lots

Component: operator
Status: fixed
Tests: `the_old_seal_goes_out_of_use_so_a_key_can_be_spared_again`, `migrations::nor_while_sequencers_are_replaced`

## How it shows

The first reviews listed it, from the project's own documents and journal.
With 4 seats, one replacement uses up an old seal's margin, as three do with 12. The three sequencers that still have their keys then can't seal a founding lot's Release, though they could before.
A retired operator's key that is stolen later can also be sent credit (reasoned).

## Cause

The keys are written into those outputs.

## Fix

The harm was that one cheat could make it last, by refusing a lot's migration. With the veto off, [one operator and the seal migrate it](../migrating-by-rescue.md), so an old seal and a retired key both go out of use in about four days.

During those days the margin is still what the replacements left, and a rescue needs the old seal as much as a Release does. The bug's first test shows exactly that moment, and is still
expected to fail, as [K68](K68-hours-need-space.md). Only a seal that is handed over would end it: one FROST key in every lot, whose shares a successor is given. That adds [a round](../frost-seal.md) to every seal, and was not built.
Refusing any replacement that leaves no key to spare would keep a failed sequencer in its seat.
