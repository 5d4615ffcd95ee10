# Folders, rows and circles

Quay's bridge was 62 flat files around one `State`, whose tables any crate could edit. Nothing here changed behaviour: the
simulation's fingerprints were the same before and after, for 40 seeds in each of five modes.

## Circles

An independent review found one circle of imports. But nearly every import goes through a `mod.rs` or a `lib.rs`. Followed to
the file that defines each name, there were **41** groups of files in a circle, and one had 50 files: `State` named each row's
type, and that type's file added methods to `State`.

| option | why not, or why |
| --- | --- |
| Count only `use sibling::Item` | It would pass on almost anything |
| Excuse `State`, and each `mod.rs` | Those were most of the circles |
| A state machine for each life cycle, as strata-bridge has | The real cure, but a rewrite. One buried Sweep changes deposits, lots, stake outputs and escape outputs in one step |
| **Types in leaf files, and methods above them** | Chosen. Each folder's `rows.rs` holds what the tables store. Elsewhere, what a `mod.rs` shared with its children moved to a file of its own |

`scripts/import-cycles` now finds none in Rust, TypeScript or Python. It failed on a circle planted in each language, and in Rust
on one by `use`, one by a full path and one by a glob.

**What it can't see** is a method call. Of the 60 files that give `State` or `Step` a shared method, about 50 still reach
themselves through one another's methods. So the folders say where to look. They are not layers.

The cost was about 300 lines of imports and headings, and some fields that were private to a file are now private to a folder.

## Read-only tables

| option | why not, or why |
| --- | --- |
| Private fields, and a getter for each table | Every read in the workspace changes, and several names are taken by methods |
| A wrapper that derefs to the tables | Airtight, but every method would belong to a second type with a second name |
| Editing methods that a feature makes public | Cargo merges features, so a build of the whole workspace would allow edits everywhere |
| **Editing methods private to the crate, and a trait for tests** | Chosen. A test must import `Forge`. It was behind a feature until [that cost a second build](build-time.md). `scripts/check-dependencies` fails if a program's own code names it |

A genesis is made with `GenesisBuilder`, which starts empty. We expected to need a type for the veto's partial states too, but
[one veto path](one-veto-path.md) deleted those.

**Still possible** on a state that a caller owns: loading stored rows, which snapshots and the mirror need, and replacing a whole
table, since the fields are public. Neither reaches a replica's state, which is only ever lent out read-only.

## Why a deposit isn't planned

`order_sweep` returns a `NotPlanned`, which is logged at debug level with the pool's first deposit. Storing it would have changed
state roots, and an event would have changed the API. A deposit that never gets into a pool, as when it is too small for the
going rate, still has no such line.
