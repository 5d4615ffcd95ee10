# Build time and size

## One build for tests and for shipping

`scripts/test` compiled most crates twice, and its clusters ran a `ferry` that nobody ships. The review blamed `quay-state`'s feature `forge`. Comparing the two builds' features with `cargo tree` showed five causes:

| feature that only tests turned on | what it made cargo rebuild | cure |
| --- | --- | --- |
| `quay-state/forge`, `testkit/world` | Nearly all of our crates | Deleted. `Forge` is hidden from the documents, and `scripts/check-dependencies` fails if a program's own code names it. |
| `tokio/test-util` | tokio, and so hyper, sqlx, commonware and the rest | On in `ferryd` too |
| `regex-syntax`'s defaults, through `proptest` | `tracing-subscriber`, and so commonware | The same |
| `figment/test` | `node-runtime` and all above it | The same |

So deleting `forge` alone would have saved only the protocol's few crates. The script now compares the two builds' features, and fails if they part again.

What that costs when a node runs was read from the source, and not measured. With `test-util`, tokio's `Instant::now` loads one atomic flag, and its timer takes an uncontended lock each time that a thread parks.
Each row that is read from a table adds one to a thread's counter, which tests use to show that work doesn't grow with a table. Every scenario in CI has always run with both.

## Why the build was long and `ferryd` large

A cold release build took 4 minutes on 32 cores, and 4,170 s of CPU. `ferryd` was 141 MB: 74 of code, 16 of unwinding tables and 38 of symbols. We listed the symbols in each crate's library, by the crate whose source they came from.

Compiling costs about 32 s of CPU for each MB of code, and little of a role's code was its own: 2% of `relay`'s 6.5 MB. An `async fn` is compiled in the crate that awaits it, with all that it awaits.
So each role held its own copy of the HTTP server, the follower, the index and both clients. tokio's task code was there 626 times, Keelchain's `post` 96 times, and `State`'s `clone` 23 times.

## What was changed

| change | what it removes |
| --- | --- |
| `#[tasks::boxed]` on the public `async fn`s of the clients, the index, the follower, the cosigner, the server and the commands | Each caller's copy. It is `async-recursion`'s attribute, which does just that. |
| `tasks::spawn`, `Monitor::spawn` and the engine's runtime box the task first | A copy of tokio's or commonware's task code for each task |
| Keelchain's `post` has a part that isn't generic | A copy of the HTTP exchange for each type of answer |
| `sequencer::run` boxes its extension | The harness's copy of the sequencer |
| `State`'s `Clone` and `Default` are written out | A copy in each caller, since derived methods are inlined |
| `ferry`'s code is a library | The wait for the harness to be optimised, before the last 50 s could begin |

Each boxed call costs one allocation, beside a call over the network or to a database. No speed was measured at run time.

These were built together, so only the sum is known for each crate. The machine was crowded, and crates that hadn't changed took 1.35 times the CPU in the second build, so sizes are the better guide.

| crate | code before, MB | after | CPU before, s | after, as measured |
| --- | ---: | ---: | ---: | ---: |
| `relay` | 6.5 | 1.1 | 186 | 37 |
| `ferryd` | 4.0 | 0.2 | 119 | 8 |
| `watcher` | 3.8 | 1.5 | 104 | 62 |
| `lender` | 3.6 | 1.2 | 108 | 44 |
| `quay-api` | 4.0 | 3.4 | 105 | 130 |
| `web` | 1.7 | 1.2 | 42 | 46 |
| The index, both clients, the follower and `node-runtime`, which now hold the one copy | 3.3 | 7.3 | | |

The second build was stopped before `consensus` (11.3 MB before), `sequencer` (9.2), `operator` (8.5) and `harness` (12.5) were done.

These were measured alone:

| change | gain |
| --- | --- |
| SQLite at `-O2`, not `-O3` | 59 s of CPU for 91, all of it on the critical path. Five runs of 150,000 inserts and lookups took 2.4 to 3.8 s, against 2.5 to 3.7. |
| `criterion` and `opentelemetry_sdk` unoptimised | 14 s of CPU for 43 |
| `scripts/release` moves the symbols to a file of their own | They were 38 of the 141 MB. On a small static program, a backtrace found that file and named every frame. |

| not chosen | why |
| --- | --- |
| SQLite at `-Os` | It compiles in 40 s, but ran slower in four of the five runs, by about 15%. |
| `corepc-types` at level 1 | No gain. Its time is in checking types. |
| Fewer codegen units | After the boxing, only 11% of the code in 14 libraries was a second copy within its crate. It would also lengthen the last crates, which have cores to spare. |
| `panic = "abort"`, which drops the unwinding tables | The store and the vetoer catch panics. |
| Stripping `cargo build --release` | Profiles and backtraces need the symbols, and that build is the one that developers measure. |

## The result

On an idle 32-core machine, 2212981f and f41571df were built from cold in turn, three times each.

| | 2212981f | f41571df |
| --- | --- | --- |
| Seconds | 213, 228, 211 | 150, 143, 155 |
| CPU seconds | 4,341, 4,481, 4,094 | 3,428, 3,243, 3,419 |
| `ferryd`, and stripped, MB | 141, 103 | 101, 77 |

The aims were half the time and 50 MB, and both are missed.
With this round's later features, a stripped release build is 81 MB. **The `ferryd` that `scripts/release` ships, static and of the `production` profile, is 62.5 MB** (dfd17262). That one build took 21 minutes on a busy machine, most of them on one core.

## What is left

Half of the old time is probably out of reach. `aws-lc`, then commonware's runtime, storage and consensus, then our `consensus` form a chain that ends about 100 s into the build, and the sequencer and the harness come after it.
`aws-lc-sys` at a lower level would shorten its head, but its cost at run time wasn't measured. `imbl`'s trees are 2.4 MB of `quay-state`, one copy for each table, and `figment` adds 0.2 MB to each role.

## Wrong guesses

We expected `State`'s destructor to matter most, since it was there 84 times. It was 0.5 MB. The destructors of futures were over 7 MB, and boxing is their cure.
