# TX8: The example exchange crashes on the books that b1c5baa3's example wrote

Component: wallet service
Status: fixed
Tests: `test_the_first_releases_books_take_a_debit_that_has_no_reference`

An independent test ran b1c5baa3's `exchange.py`, and then the new one in the same folder. `pay` sent its orders and died with "no such column", and `close` died too. It showed 2 times of 2.

**Cause.** The fix of [TV2](TV2-debits-after-a-restore-have-no-customer.md) added a column to a `CREATE TABLE IF NOT EXISTS`, which leaves an existing table alone.

**Fix.** Each entry's request goes in a new table, so `postings` is as it was and nothing needs converting. A debit that the old example had already posted to nobody stays so, and `close` stops at it.

The test was seen to fail. The first case's script passes on real processes. An independent test has only read the fix.
