# K53: With sealed Takes off, reorgs that remove every block of a claim's window let a false claim through

Component: rules
Status: fixed
Tests: `seed_910347_a_watcher_that_is_online_stops_a_false_claim`, `no_bridge_is_founded_whose_takes_need_no_seal`

## How it showed

The first reviews listed it, from the project's own documents and journal.
In seed 910347 the Challenges were mined five times, and reorged each time. The seed passes with sealed Takes.

## Cause

No block of the window survived.

## Fix

While a Take needs only a timelock, nothing stops it in a history whose window holds no Challenge. An independent review pointed out that the bridge needn't offer such Takes.
It no longer does, as [K54](K54-unsealed-takes-outbid.md) tells. The seed's test now plays it with sealed Takes, and the ceremony's is the one that fails without the fix.

## Cost

That of K54.

## Review

An independent tester's [review of K54](K54-unsealed-takes-outbid.md#review) holds for this too. The seed's test is the old control under the old name, and passes without the fix. So only the refusal's tests guard it.
