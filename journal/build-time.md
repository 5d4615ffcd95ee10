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
