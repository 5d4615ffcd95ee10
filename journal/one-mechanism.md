# One mechanism for each job

An independent review of `bb0feab3` found seven jobs that were each done in several ways, and guessed that one mechanism for each would delete 3,450 lines.
The rule was to keep a rewrite only if it is smaller and passes the same tests.

**One replacement made the code smaller, by 195 lines. One was made in part, and five were weighed by reading and never built.** Six of the seven parts grew, since they gained features and fixes meanwhile.

## The count

These are lines of Rust under `crates/**/src`, without blank lines, comments, test modules and files that end in `tests.rs`. The review counted every line, so its figures are about a third higher.
`follow.rs` is in two rows. "After" is `d5af2fae` with the changes below.

| job | files | `bb0feab3` | after | the review's guess | outcome |
| --- | --- | ---: | ---: | ---: | --- |
| [Checking a root](#one-way-to-check-a-root) | The replica's `lazy_tree`, `executed`, `confirm`, `open`, `options`, `writer`; the follower's `follow`, `opening` | 1,242 | 1,177 | −400 | Replaced |
| [Storing blocks](#blocks-and-sync) | The replica's `log`, `old_blocks`; the indexer's and the follower's `copy` | 449 | 459 | −600, with the next | Not built |
| [Syncing](#blocks-and-sync) | `catch_up`, `follow`, `mending`, `syncing`, both `holders`, the replica's `sync` | 859 | 1,015 | | One client for states, not for blocks |
| [Getting a transaction mined](#getting-a-transaction-mined) | The operator's `fees`, `late`, `releases`, `takes`, `redeems`, `merges`, `branches`, `stakes`, `unsweeps`; `bidding` in `params` | 934 | 984 | −500 | Not built |
| [Damaged data](#damaged-data) | `store`; the indexer's `damage`, `scrubbing`, `counters`, `checksum`; `torn`, `stand_ins` | 1,032 | 1,114 | −800 | Not built |
| [An operator's trust](#an-operators-trust) | `driver`, `fact_checker`, `standing`, `vouching`, `outages`, `briefing`, `trust`, `ration`, `inheritance` | 1,140 | 1,332 | −400 | Not built |
| [Pending payments](#libraries) | The wallet's `dropped`, `on_keelchain`, `payments`, `record`, `running`, `paying`, `replacing`, `unburied`, `versions`; the operator's `burial`; `unreported` | 1,020 | 1,448 | −500 | Not built on `bdk_wallet` |
| [Wrappers on links](#libraries) | `meter`, `queues`, `answers`, `yielding`, `handshakes`, `piecewise` | 411 | 435 | −250 | Not built |
| All of `crates/` | | 56,203 | 74,033 | | |

## One way to check a root

`flush = "rarely"` let a follower [keep no trie](no-trie.md), and check the state's root at random moments up to an hour apart. Once [benchmarks ran the shipped settings](test-rig.md#shipped-settings), nothing used it.
But the release's example for lenders had it, so an upgraded lender would have gone on skipping roots and losing blocks in a crash, unless its owner read the changelog.

| option | why, or why not |
| --- | --- |
| Keep it for benchmarks | It saved 15% of an operator's CPU at 2.5 times the peak, before the trie was rewritten. No published figure may use it |
| Refuse the word | A lender's stored configuration would no longer open |
| **Read it as `every_block`** | One attribute, and no step to upgrade |

Five guards existed only for it, and went with it:

- the chain of unhashed tries, and the count of blocks since a proof was wanted;
- the log's mark that its roots may be false, and the start that forgave a false one;
- the follower's timer for checking roots;
- the flushes while an operator catches up;
- the flush as an operator, relay or lender stops.

Executing a block now makes its whole header, and one comparison checks it. A loaded state's trie is in a `OnceLock`.
[The tests of the setting](changed-tests.md#the-replica-that-kept-no-trie) went too.

**The first version made a test of memory fail.** Its follower asked for a flush every 5 s, and grew by 184 to 256 MiB in nine runs, against a limit of 256. Before, it grew by 163 to 200 in six.
With one malloc arena the two grew alike, by 100 and 105 MiB, so no more was live. A flush waits for the writer on a thread of its own, and glibc keeps a heap for each thread.
It now flushes only when blocks wait, and grew by 167 to 207 in five runs. All were in the dev profile, on a crowded machine.

The review also proposed to delete [attestations](attestations.md) and the optional signature library, 250 lines in all. Attestations are on in the shipped settings, save an operator 4 to 11% of its CPU, and change no row of the trust table. The library is behind a feature that is off.

## Blocks and sync

**States have one client.** `replica/sync.rs` (80 lines) chooses pieces and peers for both sequencers and followers. Each gives it only a transport. It came with [ten million wallets](ten-million-wallets.md), and fetches from several peers at once, so the part grew.

**Blocks don't.** A sequencer gets them from commonware's engine, which has its own archive, so neither is our code to merge. Of our three stores:

| store | lines | why another can't stand in |
| --- | ---: | --- |
| The log | 108 | It moves into memory when the disk fails, so that the node goes on |
| Old blocks | 160 | They reach 16 GiB, which can't move into memory |
| The index's copy | 191 | It is written in the same SQL transaction as the history, which may be on another machine |

One archive could take over the first two, 268 lines. It would have to append, recover from a torn write and fall back on memory by itself, which is a hand-written storage engine.

## Getting a transaction mined

The fee rules are already written once. `fees.rs` (144 lines) has one `Ladder` with two settings, and one `Climb` that Releases, Takes, Redeems, Merges and coin maintenance share.
Nor is sending tracked: an operator works out its transactions afresh at each step. What Takes, Redeems and Merges each remember is a map of `Climb`s, about five lines apiece.

The rest differs by transaction, so a tracker would take it back as callbacks:

| transaction | how its fee rises |
| --- | --- |
| Take | It is signed again, out of the lot |
| Redeem | Quay approves a new one; when it will approve no more, the receipts are merged |
| Release | Quay approves one with another coin; CPFP if Quay is silent |
| Merge | Quay approves a new one, until 8 approvals are left; then CPFP |
| Challenge, Veto, Branch | CPFP only |
| Unsweep | It is sent as it was signed |

So a tracker would replace about 15 lines, and add a trait. The one real copy, the ceiling of a Take's fee and a Redeem's, is now `lot_spend_max`.

## Damaged data

Most of it is fetched again already: the replica's blocks, the mirror's graphs and the index's entries. The lines go to noticing damage, and to working on without a disk, which fetching needs as much.

| job | lines |
| --- | ---: |
| The store, with its checksums and its move into memory | 663 |
| The index's checksums and second copies, and writing fetched rows back | 297 |
| Graphs held in memory while a disk fails | 55 |
| Opening the engine's archive from a torn backup | 99 |

Only the last is repair in the review's sense. Setting that archive aside would save under 100 lines, but it may hold the last copy of a confirmed block ([N124](bugs/N124-sound-blocks-set-aside.md)).

## An operator's trust

**This one is a miss.** The pure `FactChecker` holds the breach and the verified cursor, and the simulation runs it. `Trust` now names the three levels that decisions go by, and `outages.rs` is [gone](unchecked-states.md).
But the driver still works out the level, and saving, vouching and rationing are beside it in `process/`. The simulation never sets a level, so it plays no quarantine or ration. Those are tested by hand-written cases and on real processes.

Moving them into one state machine is still the right change, for coverage more than for size. It would touch about 1,000 lines, and the stored record that decides whether an operator signs.
It was not begun, because the fact checks were being fixed at the same time, and it could not have been tested well before the release.

## Libraries

`bdk_wallet` would save about 160 lines, and [add more than that](replacing-payments.md#bdk_wallet). The wallet's `dropped.rs` was replaced by one list of a payment's versions. The part grew with `bump`, `cancel` and `--id`.

One byte budget for each peer belongs in commonware, and was not written. `yielding.rs` became part of `piecewise.rs`, so there are still five wrappers.

## Code for programs that were never released

| what | outcome |
| --- | --- |
| `first_version`, `GenesisError::Unmarked`, `start_on_rules`, and executing older rules | Deleted when [rules came to change by a halt](changing-the-rules.md) |
| The request hash with no salt | It is in `version_1.rs`, to name requests that the release's blocks and wallet files hold |
| SQL migrations 1 to 5 | Kept. The release's index records each one's checksum, and `sqlx` refuses a database whose migrations are missing. Squashing them needs code to rewrite that table |
| Old spellings in JSON and metrics | Kept. They are the release's only spellings, and not aliases |

A search for public items that nothing names found none. Four dependencies were unused, and are gone.

## Wrong guesses

- **That counting files with like names finds copies.** The guess was over ten times the saving. A search for repeated runs of six lines, in all that was added since the release, found 77 pairs. Those that were the same logic were all in tests.
- **That an option costs nothing while it is off.** Deleting `rarely` touched 22 production files.
