# Past runs

Tables of runs, commit by commit, failures included. The documents keep only the latest figures. These pages use the words of their time, which the [glossary](../../docs/glossary.md) translates.

| page | runs of |
| --- | --- |
| [Speed and scale](performance.md) | The benchmarks, and overload. The data are in [scaling.csv](scaling.csv), [overload.csv](overload.csv) and [overload-first.csv](overload-first.csv). |
| [Speed in January 2027](speed-2027-01.md) | The peak against the release `bb0feab3`, and the targets for Quay, withdrawals and deposits |
| [Before and after the redesigns](redesigns.md) | The peak and Quay alone at 2212981f and 6fc251fd, three times each, and one rush of deposits |
| [What the fixes cost](cost-of-fixes.md) | The peak at b1c5baa3 and under rules 4, three times each |
| [Tests that changed with rules 5](changed-tests-rules-5.md) | Each changed fault test and checker, and an independent reading of them |
| [Tests that changed with the redesigns](changed-tests-redesigns.md) | An independent reading of each, and the few that are looser |
| [An independent test of rules 5](independent-test-rules-5.md) | Commitments and fee caps on real processes, and what it found |
| [An independent test of the redesigns](independent-test-redesigns.md) | Light operators, deposit keys, prompt Takes, retiring and resting on real processes. It found MX1 and MX2 |
| [The upgrade to rules 5](upgrade-to-rules-5.md) | Four upgrades from 0.3.0 under load, the scripts of earlier losses, and five scenarios. It found MU1 to MU4 |
| [The losses that are left](losses-at-the-end.md) | The scripts of earlier losses again, why two can't be set up, and which open losses have a cure |
| [The growth test](growth.md) | How far each flood grows a sequencer, 20 times in a row |
| [Quay alone](quay-alone.md) | Transfers with no bridge, up to 30,000 a second |
| [The fault scenarios](fault-scenarios.md) | Each on five seeds, and at the full peak |
| [Several machines](several-machines.md) | Five times the peak, three regions, and a thousand blocks |
| [The simulation and the fuzzer](simulation-and-fuzzing.md) | Campaigns of seeds and inputs, and following the guides by hand |
| [The independent checks](independent-checks.md) | Every scenario, judged by two checkers |
| [A review of recovery](review-of-recovery.md) | Attacks on resuming, refounding and the recovery leaves, and the runbook by hand |
| [The check of the promises](promise-check-2027-01.md) | January 2027: 71 promises, judged from outside while nodes fail |
| [A second check of the promises](promise-check-2027-01-b.md) | January 2027: new seeds and episodes, and scenarios with cheats |
| [A third check of the promises](promise-check-2027-01-c.md) | January 2027: the rows that were left out, and hung disks, bad links and hot backups |
| [A fourth check of the promises](promise-check-2027-01-d.md) | January 2027: 40 operators, overload and vouching, and three repeats after the fixes |
| [A fifth check of the promises](promise-check-2027-01-e.md) | January 2027: the release `bb0feab3`, as a baseline |
| [A sixth check of the promises](promise-check-2027-01-f.md) | January 2027: expiries, consent for lost disks, and the changes of balances |
| [A seventh check of the promises](promise-check-2027-01-g.md) | January 2027: a new seed after the last fixes, and the tests that changed last |
| [An eighth check of the promises](promise-check-2027-01-h.md) | January 2027: wiped operators, withdrawals with no deadline, added lanes and shedding |
| [A ninth check of the promises](promise-check-2027-01-i.md) | January 2027: new seeds, a request that was pending after its expiry, and a check of quotes that was wrong |
| [A tenth check of the promises](promise-check-2027-01-j.md) | January 2027: streams, policies and cancels; four late withdrawals, and operators that restart in a deep reorg |
| [A review of the nodes](review-of-nodes-2027-01.md) | January 2027: the upgrade, old disks, expiry and the new alarms, by hand |
| [A review for businesses](review-of-business.md) | January 2027: the wallet service under kills, rotations, and the deletion of accounts |
| [Before and after the fixes](fixes-2027-01.md) | January 2027: the peak, and the whole test suite |
| [A review of the wallets](review-of-wallets-2027-01.md) | January 2027: expiry, the wallets and history, under kills, halts and reorgs |
| [A review of the work on speed](review-of-speed-work.md) | January 2027: dropped defences, quarantine and the ration |
| [A review of withdrawals](review-of-withdrawals.md) | January 2027: attacks on spare lanes and partial Payouts |
| [A review of splits](review-of-splits-2027-01.md) | January 2027: splits that take from other batches, which found N920 |
| [A review of migration](review-of-migration.md) | January 2027: attacks on migrating by rescue, under each row of the trust table |
| [A review of distance and size](review-of-distance-and-size.md) | January 2027: Keelchain's network, the members' channel, large states, and the tests that changed |
| [A review of the manual](review-of-the-manual.md) | January 2027: 30 statements drawn at random, and five guides followed |
| [A review of the last changes](review-of-the-last-changes.md) | January 2027: the trie's reuse, padded parts, reburied facts and large wallets, by reading |
| [A review of wallets and restarts](review-of-wallets-and-restarts.md) | January 2027: the database of ids, proofs of whole blocks, the signing worker, and the tests that changed. It found N961 |
| [Every wallet action, timed](wallet-timings.md) | January 2027: a new wallet, and one with 2,000 coins and 100,000 payments |
| [Planted bugs](planted-bugs-2027-01.md) | January 2027: which of the 100 the tests still catch |
| [An eleventh check of the promises](promise-check-2027-01-k.md) | January 2027: a verdict for each of 90 rows, and the upgrade from `bb0feab3` |
| [The scenarios in January 2027](scenarios-2027-01.md) | Which passed, which failed and which were not run |
| [A twelfth check of the promises](promise-check-2027-01-l.md) | January 2027: nine loaded runs and 16 experiments on new seeds, which found N900 |
| [A thirteenth check of the promises](promise-check-2027-01-m.md) | January 2027: a verdict for each row, the fix of N900, quotes and starved nodes. It found N940 |
| [A fourteenth check of the promises](promise-check-2027-01-n.md) | January 2027: all 141 rows at 936030d4, of which 60 were not checked. It found TA1 to TA4 |
| [A fifteenth check of the promises](promise-check-2027-01-o.md) | January 2027: all 141 rows at a9c05e2b, of which 34 were not checked. It found TG1 |
| [A sixteenth check of the promises](promise-check-2027-01-p.md) | January 2027: all 141 rows at 71af2dfb, of which 11 were not checked. It found TM1 |
| [A seventeenth check of the promises](promise-check-2027-01-q.md) | January 2027: all 141 rows at f72f98c4, of which 48 were not checked. It found TU1 |
| [An eighteenth check of the promises](promise-check-2027-01-r.md) | January 2027: all 141 rows at 7656f566, after the last fixes. 7 broke, and 23 were not checked |
| [A nineteenth check of the promises](promise-check-2027-01-s.md) | January 2027: all 156 rows at f0d63063, after the last fixes, on a starved machine |
| [A twentieth check of the promises](promise-check-2027-01-t.md) | January 2027: all 156 rows at e03e32db, with backfill, the rota, poor operators, retried commands and a refounding |
| [Scenarios under rules 4](scenarios-under-rules-4.md) | January 2027: the smaller ones of `scenarios/check`, and how many withdrawals they excuse |
| [Repeats and long runs](repeats-under-rules-4.md) | January 2027: the tests that have failed by chance, and 10,000 seeds, of which 44 failed |
| [Repeats under rules 5](repeats-under-rules-5.md) | January 2027: 595 runs of cluster tests on a crowded machine, and the cause of each failure |
| [Chance failures](chance-failures.md) | January 2027: what each test that failed on a starved machine depended on, and its cure |
| [A review of changed tests](review-of-changed-tests-2027-01.md) | January 2027: the tests that changed after 59dbfd79, and the bugs that ended with no fix |
| [A review before the release](review-before-the-release.md) | January 2027: the last changes under rules 5, and a verdict on each changed scenario. It found NV1 |
| [Tests of the later fixes](tests-of-fixes-2027-01.md) | January 2027: which fixes were attacked, and the leads that are left |
| [The procedures, with kills](procedures-with-kills.md) | January 2027: recovery, upgrades and rebuilds at a9c05e2b, with every node killed between the steps |
| [Tracing `bad_week`](bad-week.md) | January 2027: why its deposits missed their limit, and every run before and after the fixes |
| [After the cuts](crossing-cost-under-rules-5.md) | January 2027: the peak against 0.3.0, an absent operator, five times the peak, and faults |
| [The speed targets before the release](speed-before-the-release.md) | January 2027: the peak against 0.3.0, five times the peak, `bad-week`, a young bridge and overload. It found NB1 and NB2 |
