# The peak, before and after the fixes of January 2027

Every run that was made, each on seed 1 and 32 cores: `cargo run --release -- bench scenarios/peak.toml --out out/peak`.
None broke a promise or refused a request.

| scenario | commit | machine | withdrawals' wait in blocks: mean, most | deposits' wait, p99 | confirmation, p99 | most coins fronted | result |
| --- | --- | --- | --- | ---: | ---: | ---: | --- |
| `peak` | `776e2693`, before | alone | 1.38, 2 | 7 | 432 ms | 10,590 | passed |
| `peak` | `0cebe214`, after | alone | 1.39, 3 | 7 | 421 ms | 13,099 | passed |
| `peak` | `617bddf2`, after | shared | 1.62, 3 | 9 | 1,046 ms | 12,491 | **failed** its limits of 8 blocks and 1,000 ms |
| `thin-capital` | `617bddf2`, after | shared | 1.58, 3 | 9 | 1,013 ms | 14,418 | passed |

The two shared runs were made at once, beside the clients' tests, at a load average of about 90. The nodes' code is the same in both later commits.

Operators had about a quarter more coins fronted after the fixes. That is one run each, and the cause is not traced.
`five-times-peak`, the overload scenarios, and `thin-capital` before the fixes were not run.

`scripts/test` passed at `4825c512` (1,599 Rust tests, 51 minutes on a shared machine) and at `0cebe214` (1,702, 42 minutes, from an empty build folder).

## The second set of fixes

`scripts/test` was run at `0c8c05a9`, on a machine that other clusters and builds kept at a load average of 40 to 215. Of 1,780 Rust tests, 1,778 passed.

- `bad_week` **failed**, at a load average of 120 to 215: the deposits' wait was 20 blocks at p99, against a limit of 12. It broke no promise, and its record wasn't kept, so the cause was not traced.
  The same program and seed were run once more, with first call on the processors, and passed with 9.
- `a_command_that_is_tried_until_it_succeeds_pays_once` **hung**, and the run was stopped. [The test was wrong](../changed-tests.md#january-2027).

The clients' tests and the guide passed at `e70ca1de`. `peak`, `five-times-peak` and the full-size overload scenarios were not run after these fixes.

At `1c509a99` it passed 1,820 of 1,821 Rust tests, the clients' tests and the guide, in 43 minutes. The one failure was [a test that is expected to fail, and sometimes didn't](../changed-tests.md#january-2027).
After its correction, the checks of the source and that test's file were run again, but not the whole suite.

## The third set of fixes

CI then failed five tests at `239e57e1`. [N170](../bugs/N170-one-disk-for-every-node.md) has the runs that were made to find out why, and N151 to N153 what else they showed.
The two tests of N152, unchanged, then passed 10 runs of 10 with steady syncs, while every process was paused for up to 2 s now and then.

- The first form of N170's fix passed its first 297 tests, the six scenarios among them, at a load average of up to 360. It was then stopped, since the code had moved on.
- At `1c67f301`, 1,846 of 1,847 Rust tests passed. `claim_storm` **failed**, with 5 blocks of slack against a limit of 6. It ran beside `handoff_reorgs` and several builds, at a load average of 90 to 130, and Quay made a third of its usual blocks.
  It had [missed by as much on 4 cores](fault-scenarios.md). The same code and seed were run once more, with first call on the processors, and had 23. The heavy scenarios now run one at a time.
- At a load average of 240 to 380, `a_stranger_that_copies_the_history_by_the_thousand_holds_up_only_itself` **failed** its 2 s twice, and now has cores of its own.
  `a_long_list_says_that_there_is_more_and_an_outage_hides_only_its_own_ledger` **failed** once with "no room", and a test in `halts` timed out. Those two were not traced.

`peak`, `five-times-peak`, the full-size overloads, `scripts/plant-bugs` and the campaigns of seeds were not run after these fixes.

## The fourth set of fixes

CI passed at `ed662da5`, in 55 minutes. The full-size overload was then run on two seeds, and **broke promise 3** on both: see [K72](../bugs/K72-lost-record.md#what-was-tried-before).

- A first `scripts/test` ended at a link error, left by an earlier build in the same folder that had been killed. It ran no test.
- At `5791f0a2`, `bad_week`, `claim_storm`, `handoff_reorgs` and `captured_quay` passed, at a load average of 35 to 110. That run was stopped during `lights_out` and `committee_turns_over`, since the code had moved on.
  Beside it, all 1,932 other Rust tests passed, with nine clusters at a time.
- At `50ec408a`, the TypeScript, Python and browser tests passed.

`peak`, `five-times-peak`, `scripts/plant-bugs` and the campaigns of seeds were not run after these fixes.
