# U33: Two tests were eased

Component: sequencer and consensus
Status: fixed
Tests: `six_lost_disks_of_twelve_wait_for_an_owners_consent_and_lose_nothing`, `old_crossings_come_from_an_indexer_that_was_killed_and_nothing_false_is_said_without_it`

A review of the journal found that one retried shed calls, and the other allowed the warning `quay_behind`, each after an untraced failure. Both answers are documented for a Quay that is catching up, but nothing said that they ever end.

**Fix.** The first now demands that 1,000 requests land with none shed, within 90 s of the recovery. The second demands a quote with no warning. The two old failures left no records, and can't be traced.

**Wrong guess.** The first form waited for `ferry_work_budget` to be 0, and failed. That test's Quay has no bridge, and so no such metric.
