# N78: With the veto on, a signed Sweep that is never mined holds its stake outputs and a sequencer's replacement for good

Component: operator
Status: open
Tests: `a_vanished_deposit_blocks_no_replacement_with_the_veto_on` (expected to fail)

## How it shows

It is what a developer left of [H7](H7-vanished-sweep-blocks-replacement.md), [K9](K9-double-spend-holds-stakes.md) and [M4](M4-old-address-blocks-replacement.md) while fixing them. Their steps still work with the veto on.
They also work with sealed Takes off, but [only a devnet can now have that](K54-unsealed-takes-outbid.md).

## Cause

With the veto on, a lot has no script path, so nothing could return the coins of a Sweep that is mined late. Quay therefore keeps such a plan for good.

## What to try

A path for the seal and all but k - 1 operators, which [H2](H2-challenged-claim.md) wants too, **has not been tried**. It changes every lot's script. Two cheaper cures were weighed, and each trades this wait for a loss.

- **An Unsweep by the lot's own key** needs no new script. But a Sweep's deadline must follow from its txid alone, so a late one would not be minted whether or not its Unsweep was signed. One signer that refused, or had been ejected, would then cost the depositor its coins.
- **Letting the replacement go ahead.** A Sweep that was mined later would make a lot whose Takes nobody can seal.

## Where it stands

No fix has been tried. It was read again on 2027-01-09, and no cure was built.
