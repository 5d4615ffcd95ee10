# The test loop

## The problem

`scripts/test` took 52 minutes on 32 cores, and two of four changes were refused for a missed deadline with no log to say why. One edited line in `quay-state` took 106 s to reach its tests.

We timed each test with its children's CPU, on the development profile and a busy machine. **The machine mostly waited.**

| tests | count | seconds, added up | cores in use | cores reserved before | now |
| --- | ---: | ---: | ---: | ---: | ---: |
| `admitted::`, `trust::` | 74 | 937 | 0.14 | 6 | 1 |
| `stalls::`, `operating::`, `wallet::` | 106 | 1,585 | 0.34 | 6 | 1 |
| `quay::` | 40 | 1,231 | 0.88, and up to 3.3 | 6 | 2 to 4 |
| The other small clusters | 81 | 1,993 | 0.55 | 6 | 2 |
| A full-size scenario | 4 | | | 24 | 8 |

Builds, lints, the tests, a second build and the clients' tests then each had the machine to themselves.

## What was chosen

- **One test binary for each crate.** 122 binaries became 69, most of them the libraries' own. `ferry` had 20, each of which compiled and linked the harness again. The operator keeps a second, since its attacks are compiled twice with one constant changed.
- **The development profile is for work.** It is incremental, at `opt-level = 1`, with dependencies at 3. Overflow checks and assertions are as in a release build, so both give the same verdicts. CI still tests the release build.
- **A test with a deadline gets cores of its own.** `threads-required` only counts. `scripts/pin` takes a lock for each core and sets the affinity, so a flood in one test can't starve another.
- **The lints and the shipped build run at idle priority**, in what the pinned tests leave unused. So did the tests that only compute, until [U32](bugs/U32-idle-tests-get-forty-minutes.md).
- **The two builds share their compiled crates**, through cargo's `build-dir`, and keep their programs apart. Otherwise the guide's own `cargo build` would replace `ferry` under the running tests.
- **Each run keeps** its steps' times, each pinned test's cores and CPU, the logs and the failing records, in `target/runs/`.

| not chosen | why |
| --- | --- |
| More clusters at a time, unpinned | It uses the cores best, but a test's verdict then depends on what runs beside it. That is how the refused changes failed. |
| The shipped build first, in one folder | Every test would wait for it. |
| A second folder for it | It compiles every dependency again: 42 CPU-minutes in all, where the crates that differ take about half. |
| Testing the development profile in CI | It builds no faster from cold, since dependencies dominate, and it isn't what we ship. |
| A prebuilt `cargo-deny` | It needs another package manager, and at idle priority its build is off the critical path. |

## What it gave

| | before | after |
| --- | --- | --- |
| One constant edited in `quay-state`, to all of its tests built | 131 s, on three cores of a busy machine | 8.8, 10.2 and 10.7 s, on 32 idle ones |
| `scripts/test` from a fresh clone, on 32 cores | 52 minutes | 20.6 minutes |

That is one run, at 50b96072, with other clusters on the machine for its first minutes and `cargo-deny` installed already. It failed on a stale pin and a broken link, and every test with a deadline passed.

| step | starts at, s | takes, s |
| --- | ---: | ---: |
| The build | 1 | 284 |
| The lints | 1 | 568 |
| 1,101 tests that only compute | 287 | 257 |
| The shipped build | 287 | 323 |
| The clients and the guide | 610 | 376 |
| 976 pinned tests, on 26 cores | 287 | 951 |

The pinned tests are the critical path. They reserve 21,900 core-seconds, which is 842 s if packed perfectly. The five full-size scenarios have 9,100 of those, and use three fifths of them.
The clients' six cores are idle for over half of that time, and the indexers' and followers' tests use under a fifth of their two. Those are the next savings.

The pinned tests but the scenarios also passed at a load average of 60 to 200, from programs that were not pinned.
On 2 cores and 24 GiB the scripts let the parts take turns, but no pass has been shown: a full-size scenario needs 8 cores, as it did before.

## Wrong guesses

- The first form of the steps ran each as `step NAME || status=1`. Bash ignores `set -e` in everything under an `||`, even in a background subshell that sets it again, so a failed clippy followed by a good rustdoc would have passed. A five-line trial showed it. Steps are now only ever started in the background, and waited for.
- The overlap is chosen by free memory as well as cores. A first trial on a machine that others were filling chose to take turns, rightly, and looked like a hang.
- Incremental builds are large: 6 GiB for the whole workspace, and as much again each time a crate's list of dependencies changes. `cargo clean` gets it back.

## No compiler beside a timed test

CI then refused two of four submissions, each time through a full-size scenario. Those start first, which was just when the lints and the shipped build were still running, unpinned.
Idle priority keeps a compiler off a busy core, but not out of the shared cache or the memory bus, and [`bad_week`'s worst runs](runs/bad-week.md) had compilers beside them.

Now `scripts/test` has a barrier. The Rust build, the lints, the examples in comments and the clients' `tsc` and `prettier` all end before any timed test begins. Only the tests that just compute may start sooner.
The lints lost their idle priority, since everything waits for them. The shipped build [compiles nothing now](build-time.md), which pays for the wait.

| not chosen | why |
| --- | --- |
| Confine the compilers to the clients' six cores | They would still share the cache and the memory bus with the scenarios. |
| Give the timed tests all 32 threads, and let `scripts/pin` queue them behind the clients | A test's wait for cores would count against its time limit, and a scenario would hold idle cores while it gathered eight. |

The script's order and exit status were tried with stand-ins for cargo and npm, on 32 cores and on 2, with each of seven steps failing in turn.
What still compiles late is esbuild, which bundles the web app's test files on the clients' own cores just before they run.
