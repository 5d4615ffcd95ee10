# Changing the rules

## The problem

The plan in [versions and upgrades](upgrades.md) kept each old rule beside its successor, behind a test of the version. That was tried on one `if`. Expiring requests change the layout of every request
and account, and the state store, the graph and many rows are to change next. The state machine would have held two of each, for ever.

Nor did any test open data that an earlier commit wrote: the "old" node of the upgrade test was the new program with a limit set. Swapping two fields of `Backlog` passed all 339 tests of `quay-state`.

## The choice

A release executes one version of the rules. Quay halts, each node converts the last state, and the next block is made on that.

- **The final state is the old release's snapshot, with its certificate.** A checkpoint lags its log, and the new release can't replay old blocks. So a halted old node serves the state, and the new release checks it against the header's root.
- **It stays in its old form** and is converted at each start, until a checkpoint replaces it. A genesis of version 1 is handled in the same way, so the network's id stays.
- **No new agreement is invented.** The sequencers keep their engines' folders, votes included. The first block under the new rules is an ordinary child of the last under the old, and its certificate vouches for the converted root.
  A sequencer that converted too early a state is merely behind. If all did, their engines still hold the later blocks and build on nothing else, so Quay waits and nothing is dropped.
- **Heights, headers, committees and handovers run on**, so a client's floor and saved handovers need nothing.
- **The old log is carried over without its requests**: headers, facts, outcomes and the old ids. Outcomes can still be proven, and an operator checks the facts since its foothold as after any restart.
- **`version_1.rs` alone knows the old layouts.** It maps accounts, and reads old requests for their ids.

Refounding can use the same parts: `FinalState` is a certified state that anyone can check, and `version_1::state` a pure function from it to a new one. It will need its own new genesis and keys.

## How to halt

| option | against |
| --- | --- |
| The vote that bb0feab3 has | It halts every node at one block. But that release signals only its own version, and takes any other signal back: a sequencer at each Keelchain block, an operator each second. A helper with every key would have to outrun them for two weeks. |
| A stepping-stone release that can vote | Every owner upgrades twice, and a kept devnet can't. |
| Stop all, and take the highest head | It needs all 12, and one cheat can hide a certificate that only it assembled. |
| 9 sequencers sign that they voted for nothing later | Safe, but it is consensus written by hand, and reads the engine's private files. |
| Start new engines at the final state | The same: nothing then proves that no later block was confirmed. |
| **Stop 4 sequencers, and keep the engines' votes** | A block that was notarized and not finalized can be neither skipped nor executed, so the halt may have to be repeated. |

That last cost is paid only once. This release has `vote_for_rules`, so the next halt is by the vote, and a node that halts writes its state to its checkpoint.
`rules_max` is gone. Tests that need two releases side by side use `pretend_rules`, which only a devnet accepts.

## Old and new nodes side by side

An old operator that was given a new block would find its root false, and take Quay for captured. So the route for following blocks names the rules, and the links have a new version. Old nodes then get no blocks,
read the `upgrades` row, and stop with `unknown_rules`. Raising the version of all HTTP would have done that too, but would have broken every caller of the JSON API, and that very read.

## The pins

| option | against |
| --- | --- |
| A sample of each row, with its bytes | Hundreds of samples by hand, many with private fields. A variant that is left out goes unseen. |
| Tracing `Deserialize` | Keys and signatures refuse made-up bytes, so it needs the samples too. |
| **Reading the types from the source** | It sees a renaming as a change, and doesn't see a library's encoding change. The stored bridge covers that. |

It pins 560 lines in 0.2 s. `scripts/bugs/reorder-a-stored-row.patch` makes it fail.

The index's first five migrations were not folded into one. bb0feab3 wrote their checksums into every index, so folding them would take more code than it removes.

## What was run

On one busy machine, with 4 sequencers and 3 operators. The runs by hand used bb0feab3's own programs.

| run | result |
| --- | --- |
| `passage::`, from [the stored bridge](../stored/README.md) | Balances, history and old requests' proofs are whole. Open deposits, withdrawals and claims end. A sequencer and an operator that were away follow. 24 s. |
| By hand, 15 times: a halt at a random moment under 6 senders, with Keelchain mining and the old operators left running | Every halt was clean. The payee gained exactly the 5,514 confirmed payments. No operator was in quarantine. |
| By hand, 4 times: one sequencer paused and another killed in the middle of a view | 2 halts were unclean. The log said so, `--undo` and a second halt mended both, and the 6 payments in flight landed. |
| By hand: `ferry devnet upgrade` | A kept devnet went on with its balances, and paid a withdrawal. |

Not run: a bridge of full size, a large state, the veto on, and a bridge that had replaced a sequencer. Over long links an unclean halt will be likelier, since its window is one hop of each block.

## Wrong guesses

- We looked for a running node with `flock`, and the test took the same lock, so it passed. The store uses range locks. The first run against a real old node converted its folder under it.
- A node that converted after Quay had gone on at first needed no final state, and fetched a snapshot. With that shortcut all three operators lost the blocks that they had checked, and none could vouch for another. It is deleted.
- We meant to tell a clean halt by the view that old nodes are stuck in. An idle Quay skips views, 9 between the stored bridge's last two blocks, so the view says nothing.
- We meant to restart one old node to serve its state. It answers only once it has caught up, which takes a quorum. So the state is fetched while the old nodes still run, and kept.
- An old relay or sequencer doesn't write its last blocks as it stops. A relay does within 10 s of the halt, so the command waits for 12.
