# N178: A later release makes another genesis from the same deed

Component: founding and recovery
Status: fixed
Tests: `a_genesis_starts_under_its_deeds_rules_whichever_release_makes_it`

## How it showed

An independent tester made by hand the genesis that a release with version 1 of the rules would write, and ran that bridge. `ferry ceremony accept`, which the guide uses to restore a lost genesis, then gave another network id from its deed, and said to start the node.

## Cause

A genesis started under the newest rules of the release that made it, and the deed didn't name them.

## Fix

The deed's terms have `rules_version`, and the genesis starts under that. A release that doesn't know the version refuses the deed.

## Cost

An older deed lacks the field and is refused. Add `"rules_version": 2` to its terms, and check that the network id is the bridge's. Nothing but review keeps a later release from changing the genesis's other rows.

## Review

An independent tester gave `ferry ceremony accept` one deed with each version, at 1c67f301. Version 2 gave the running bridge's genesis. Version 1 gave the very bytes that had been made by hand for the first case, and was shown among the terms.
Version 3 was refused, and so was a deed without the field.
