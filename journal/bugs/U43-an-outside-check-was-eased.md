# U43: An outside check was eased

Component: indexer and webhooks
Status: fixed
Tests: `a_relay_keeps_old_crossings_by_default_and_one_that_starts_late_raises_no_alarm` shows the one case that still stands

[An outside check](../runs/promise-check-2027-01-k.md) changed eight of its own rules, and called three broken promises qualified. Nobody had reviewed that.

An independent review has now judged all eleven against the promises and the code. That checker and its records are gone, so it could only read. None hides a bug that has no file.

| rows | verdict |
| --- | --- |
| P1, P9, P15, P26, P64 with P87 | The checker was wrong |
| P39 | It was too weak, and was made stricter |
| P74 | It was probably wrong, but its new rule was too loose. A later check was strict, and nothing broke |
| P12, P20, P48 | **Real breaks were excused.** They are U5 with TF1, U24 and N880, all fixed since |
| P59 | **Its wording is still broken**, by a default relay that began late and raises no alarm: [U9](U9-late-relay-raises-no-alarm.md) |
