# TD6: A free opening from under rules 3 can still land twice

Component: Rules
Status: fixed
Tests: `an_empty_account_opens_both_addresses_for_nothing_and_no_replay_changes_either`, `an_earlier_releases_fast_opening_is_rejected_and_says_what_to_send`

## How it showed

An independent test repeated [QC10](QC10-free-opening-lands-twice.md) with an opening that was executed before the upgrade. It ends 30 days after an upgrade, when the last such request expires.

## Cause

The conversion leaves `fast_openings` empty, as the old state doesn't say when its openings expire.

## What was weighed

Our wallets' openings expire within minutes, so it takes one that was signed by hand.

- The conversion could give every address a row that expires 30 days after the halt. But a halted state can't be told from one of rules 4, so converting it must change nothing.
- Turning `fast` off could write such a row. That misses an address that was turned off before the upgrade, which looks just like one that was never fast.
- Quay's state now has the height of its first block under rules 4, so it could charge for every `fast` opening that might date from before then. But in its last two minutes such an opening is just what a released wallet sends for an emptied account, which must stay free. Whoever replays it can wait until then.

A second reader asked whether the upgrade could void the openings that expire within two minutes of the halt. Those are harmless already. The ones that matter were signed by hand, and expire at any time in the 30 days after it.

A second review refuted that in part: the second option cures some cases, and the third cures all at a price.

## Tried, and not kept

The third option was built in its plainest form, with no limit of 30 days: an account that has spent a nonce pays to turn `fast` on at an address with no row. The replay was then refused.
So was an emptied account that had only ever made standard deposits, with `FeeTooLow`, and it has nothing to pay with. The limit would confine that to the month after an upgrade, but Quay can't tell those two requests apart.

That refuses a fast deposit in plain use, to spare someone who signed by hand a lender's fee of 0.012% at most. It was undone. The second option was not built.

## Fix

An address now commits to `fast`, so no request changes it, and a replayed opening can only keep an address open. An earlier release's fast opening is rejected. See [an address's terms](../deposit-terms.md).
