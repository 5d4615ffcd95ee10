# U41: Tests that fail under load

Component: tests
Status: open
Tests: none

`bad_week`, two tests of changing members and a test of halts have failed on a crowded machine.

A review of the project's own documents and journal found it admitted there.

Under rules 4, beside other builds and scenarios, `bad_week` failed its one run with a p99 of 13, `bad_week_on_slow_disks` failed all three, and `with_the_setting_off_every_take_waits` paid late. Both weeks then passed with only the test suite running.
`a_long_list_says_…` raced the archive, and now keeps its rows.

In a later whole run `bad_week` had a p99 of 21. Its record shows plans that accusations ended again and again while Quay was starved: [R13](R13-older-deposits-fall-behind.md).
The same code then had a p99 of 10, in one run on 8 cores that nothing else used.

Both tests of changing members have since passed ten [repeats](../runs/repeats-under-rules-4.md) beside other load. `bad_week_on_slow_disks` still failed once when compilers shared its cores, and passed twice on cores of its own.

`every_stored_lot_moves_by_rescue_one_migration_at_a_time` once ran out of time for its migrations, at a load of about 300 on 20 cores. That was not traced. At a load of 150 it passed in 40 s.

CI then refused f72f98c4, for a p99 of 13. [Tracing that](../runs/bad-week.md) found three faults of the system, which are fixed. Three whole runs since had a p99 of 10, 10 and 9, one of them on slow disks and one on 6 cores.
A run on slow disks that got under 4 cores still failed, so this stays open. No test shows that.

## Where it stands

[Three more faults](../runs/bad-week.md#absences-that-overlap) are fixed, and each week now has 26 cores. The scenario uses 5 to 5.6, and still fails on 5. A fix for the test of halts was not reached.
