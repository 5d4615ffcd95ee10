# K62: After three replacements, one absent or lost sequencer key holds up or ends claims on old lots

Status: open
Tests: `one_lost_key_stops_no_claim_on_a_lot_from_before_a_replacement`

## How it shows

The first reviews listed it, from the project's own documents and journal.
With 4 seats, one replacement uses up an old seal's margin, as three do with 12. The three sequencers that still have their keys then can't seal a founding lot's Release, though they could before.
A retired operator's key that is stolen later can also be sent credit (reasoned).

## Cause

The keys are written into those outputs.

## What to try

An independent review, which read the code and ran nothing, refuted the claim that nothing can fix this. The outputs must name a key, but needn't name its holders.

1. **A retired operator's key (medium).** Have an heir spend its own receipts in the old key's Redeem, and pay its own wallet in that transaction. The old key then never holds credit. This needs the veto off.
2. **Keep a margin (small).** Refuse a replacement that would leave a seal in use with no key to spare. That allows two quick replacements of 12, and none of 4, so it trades against getting rid of a failed sequencer.
3. **Hand the seal over (large).** Seal lots and connectors with one FROST key, as rescues are, and give a successor its seat's share, which any 9 can repair. The sitting committee then always has its margin of 3.
   Old shares stay good, but so do old keys in today's scripts. [FROST's cost](../frost-seal.md) is a second round, which one signer can spoil. With 4 seats it should pass the test.

What has no fix is the loss of four keys at once.
