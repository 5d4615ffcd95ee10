# U9: A default relay whose index began late raises no alarm

Component: indexer and webhooks
Status: not a bug
Tests: `a_relay_keeps_old_crossings_by_default_and_one_that_starts_late_raises_no_alarm`

A check of the promises expected `index_incomplete` from such a relay, and a review of known issues listed that.

The manual promises that alarm for the time before an index began only with `--index`. A relay with webhooks, a database or sources of its own raises it too, and every relay does for a later gap.
A plain relay that joins an old bridge can get no verified history from anywhere, so the alarm would make its `/health` fail for good.

It gives no wrong answer: `/health` and every page of history declare the gap, and an export is refused. The one reader that hid the gap was [CN8](CN8-a-hidden-gap-pays-twice.md).
