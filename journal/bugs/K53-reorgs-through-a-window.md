# K53: With sealed Takes off, reorgs that remove every block of a claim's window let a false claim through

Status: open
Tests: `seed_910347_a_watcher_that_is_online_stops_a_false_claim`

## How it shows

The first reviews listed it, from the project's own documents and journal.
In seed 910347 the Challenges were mined five times, and reorged each time. The seed passes with sealed Takes.

## Cause

No block of the window survived.

## What to try

An independent review, which read the code and ran nothing, refuted the claim that nothing can fix this. While a Take needs only a timelock, nothing stops it in a history whose window holds no Challenge. A longer window or a higher fee only asks for more reorgs.
But the bridge needn't offer such Takes, and the seed passes without them.

**Delete `sealed_takes = false` (small to refuse it in `validate`, medium to remove its code, tests and documents).** That also ends [K54](K54-unsealed-takes-outbid.md).
A released claim would then always wait if Quay halted before storing its seal, and each Take would carry a seal's bytes. Seeds that draw the setting would change, which needs a review.

If the setting is kept, this has no fix.
