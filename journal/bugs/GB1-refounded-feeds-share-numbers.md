# GB1: Two backups of a refounded bridge's first feed give one number to different entries

Component: Wallet service
Status: fixed
Tests: `two_backups_of_a_refounded_bridges_first_feed_give_no_number_to_different_entries`

## How it showed

By reading, in a search for more of [VA3](VA3-restored-feed-skips-a-credit.md)'s kind. It was not run on real programs.

## Cause

b1c5baa3 numbered a refounded bridge's entries from 1. Each of its databases went on from the generation's first number at the upgrade, wherever that copy ended. A back end that followed an older backup would then be given entries again.

## Fix

Such a feed leaps to a number that its next entry's height gives.
