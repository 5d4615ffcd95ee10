# TN9: `pay-batch` paid the rest of an interrupted file unasked, and showed its cost as 0

Component: wallet service
Status: fixed
Tests: `the_rest_of_an_interrupted_file_is_shown_and_asked_about`

An independent test stopped a file of 9,999 rows part way. `--dry-run` then said "Seen before 9999" and a cost of 0, and a run with no `--yes` paid the other 1.28 coins.

**Cause.** The plan took any row that the database had for one that was paid or on its way. That was true while the service finished interrupted files, and our own change of that made it false.

**Fix.** A pending row whose key Quay doesn't have is in the totals, with the cap that it was given. So it is asked about, and checked against the balance. The test was seen to fail first, and the first case passes.

**Cost.** A script that resumes a file needs `--yes`, as its first run did. A row that b1c5baa3 left pending has no key on Quay, may be paid already, and still counts as seen before.
