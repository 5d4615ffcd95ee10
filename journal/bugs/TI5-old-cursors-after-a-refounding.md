# TI5: After a refounding, old cursors and webhook ids hide new payments

Component: API and Rust client
Status: fixed
Tests: `a_cursor_from_a_bridge_that_this_one_replaces_is_refused`, `a_refounded_bridges_webhooks_have_none_of_the_old_ones_ids`, `a_refounded_bridges_feed_begins_above_every_earlier_number`, `a cursor from before a refounding is refused, and hides no payment`

## How it showed

An independent test kept a history cursor across a refounding, and got none of 64 new payments. A webhook's receiver dropped 20 of them as repeats.

## Cause

Accounts stay and heights start again, and no cursor, feed number, event id or withdrawal id named its bridge.

## Fix

A refounding raises the bridge's *generation*. A later generation's cursors and webhook ids end in `g1`, `g2` and so on, and it refuses any other cursor. Its withdrawals' ids and its feed's numbers begin above all earlier ones, and a feed refuses a number that it has not given.
A bridge that was never refounded changes in nothing. Nor does one that b1c5baa3 refounded, whose ids must survive the upgrade.

| option | result |
| --- | --- |
| Refuse a cursor from the future | It helps only until the new Quay passes that height. |
| Put the network's id in every cursor | Events would repeat under new ids across an upgrade. |
| Start the new Quay above the old height | The replica, the index and the engine all take 0 for the genesis. An old cursor would also go on in silence past whatever its owner had not read of the old bridge. |
| **A generation** | Chosen. It needs no row, since the withdrawals' counter shows it. |

The first test replaces one that was expected to fail, and asked only that a cursor from the future be refused. The tests were written with the fix, and can't be built without it.

## Cost

A reader's first call after a refounding fails, and it must start again with no cursor. The network file of a refounded bridge has one more field.

The first case was run again on real processes, with a reader that starts anew when its cursor is refused, and got every payment both ways. So did a new feed and TypeScript's `history.payments` on that bridge.
