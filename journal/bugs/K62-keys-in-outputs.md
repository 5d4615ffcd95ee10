# K62: After three replacements, one absent or lost sequencer key holds up or ends claims on old lots

Status: open
Tests: `one_lost_key_stops_no_claim_on_a_lot_from_before_a_replacement`

## How it shows

With 4 seats, one replacement uses up an old seal's margin, as three do with 12. The three sequencers that still have their keys then can't seal a founding lot's Release, though they could before.
A retired operator's key that is stolen later can also be sent credit (reasoned).

## Cause

The keys are written into those outputs.

## What to try

Migration is the only way out. That nothing else helps has yet to be attacked.
