# The passage to rules 5

## The problem

[Rules 4](rules-4.md) kept every encoding of rules 3, and its conversion leaned on that in three ways:

- A state that the vote has halted already names the next rules. We couldn't tell it from a converted one, and didn't need to, since converting again changed nothing.
- The old checkpoint was read with today's `Account` and `Policy`, and its root was checked with today's list of tables.
- The steps from rules 2 produced today's row types.

Rules 5 change rows, so all three break. The worst case is silent. A halted old node offers a certified snapshot that names rules 5. A new node that could decode it would install unconverted rows, and then blame the sequencers for the next block.

Knowledge of earlier releases had also spread into running code. A replica converted `final-state` at every start until its first block, and had four checks for an unconverted folder.

## The choice

One crate, `converter`, turns old data into today's, once.

- **A row says how a state is encoded.** `rules_began` has the height of the first block under rules 5. Only a conversion or a founding writes it. A replica takes no snapshot without it, and knows a converted checkpoint by it.
- **Steps work on bytes.** They read old rows as tuples, so a change to a row's type can't change an older step. The old root is checked with a frozen copy of the old trie's layout.
- **The converter writes a fresh folder from a final state:** a checkpoint with today's rows, and a log. That ended [TY5](bugs/TY5-undo-of-an-empty-folder.md).
- **The files have a new version in their names.** The store's ordinary check of versions then refuses an unconverted folder, and the old release refuses a converted one. The new files are moved in before the old ones leave, so no release starts on half a conversion.
- **Old blocks lose their requests** in the new log, as those of rules 2 did. They keep what proves their outcomes, and the facts that operators check.
- **An old genesis is converted as it is read**, since its hash is the network's id.

| how to tell old rows | against |
| --- | --- |
| The version in `upgrades` | The vote raises it before the rows change. |
| The file's name or first line | A final state may come from anyone, and only its rows are certified. |
| Trying today's types first | Old bytes can decode as something else. |
| **A row that only new rules write** | One more table. |

For rules 4 we had kept the files' names, for the sake of backup scripts. That cost a look into the log before each start, and three bugs: [TC1](bugs/TC1-same-rules-version-other-rules.md), [TD5](bugs/TD5-old-release-after-a-killed-conversion.md) and [TD7](bugs/TD7-a-young-folder-passes-for-converted.md).

### What is not frozen

Headers, certificates, requests and outcomes are read with today's types. Freezing requests would mean copying every action and all that it holds, only to find each request's length and id. Saved proofs and wallets' pending requests need the old bytes to stay valid anyway. So those types only gain variants, and a test checks every stored block's digest, outcome proofs and facts.

### What running code still knows

- A head may be *converted*, which means that its header names another root. It proves nothing until the next block.
- A block in the log may be *carried*. It is never executed.
- A sequencer that has lost its replica may find old blocks in its engine's files. It waits for a snapshot, and doesn't call them invalid.

None of these knows an old encoding. Release 0.1.0's votes are copied by `ferryd upgrade`, but that code is in `consensus`, which alone knows the journal of votes. Wallet files and SQL databases migrate themselves.

## An indexer that is down at the halt

An indexer lists a block's payments by executing the block, and only 0.3.0 can execute blocks of rules 4. So the late indexer's old program has to catch up, after every other node has gone on.

| option | against |
| --- | --- |
| Keep rules 4 in the new release | Two state machines, for good. |
| Copy the missing history from another indexer | That is trust, and was the bug. |
| An owner runs the old release again on a copy of `before-rules-5` | No code, but it needs a favour from someone who kept those files and that program. |
| Serve old blocks on the old route | The old program first asks for the newest header and the handovers. It would get today's, which must then stay readable to it. It also stops if it hears of the new rules before it has the blocks. |
| **Serve the halted Quay under a path of its own** | The owner must add that path to the upstream URLs. It works only for 0.3.0, since earlier programs drop a URL's path. |

A converted node keeps its old log as `rules-4-blocks.redb`, and opens it at the first call. `ferryd upgrade` now refuses an indexer that missed the halt, unless its owner accepts the gap.

## A kept devnet

A devnet's state is a checkpoint and the blocks since, and only the old program can execute those. So no path avoids the old program.

`ferry devnet upgrade --old` drove that program from today's harness. No test could run it, since the tests have no old programs, and it needed a way around the check that the vote has halted Quay.

Now the owner has the old program halt the devnet by the ordinary vote, with two environment variables. What is left for today's program is `ferryd upgrade` on each folder, and that is tested on stored devnets of 0.2.0 and 0.3.0. Release 0.1.0 has no vote, so its devnet goes through 0.3.0's command first. That path was last run by hand for 0.3.0.

## What else was deleted

- `ferryd upgrade --undo`. After a vote there is nothing to go back to, since the old release stays halted. Only an unclean halt of 0.1.0 needed it, and a copy of the folder serves as well.
- The setting `flush`, which had one legal value. `ferryd upgrade` removes its line.
- The checkpoint and flush that were forced after the first new block. They existed for `--undo`, and to stop depending on `final-state`.
- The old words `gate`, `ticket`, `tenure`, `rolled`, `rolling`, `harbours` and two uses of `heir`, in the JSON of rows and events. Only the audit's dump shows those. Old words stay where a documented program or a stored file has them: requests, refusals, `network.json`, deeds, `ferry status`, the overview and scenario files.

## What was run

On one busy machine, with the released programs, and 4 sequencers and 3 or 4 operators.

| run | result |
| --- | --- |
| A running bridge of 0.3.0, under two senders, a depositor and a withdrawer, upgraded as the guide says. No row had changed yet. | Quay resumed 4 s after the last node had raised `unknown_rules`. All 123 transfers and 17 withdrawals were paid once. |
| The same, once accounts, addresses and deposits had changed | Quay resumed after 9 s. All 89 transfers, 16 withdrawals and 16 deposits ended once, and no operator was quarantined. |
| In both runs, an indexer that had stopped before the vote | `ferryd upgrade` refused it. 0.3.0 caught up from `/v1/rules-4` in 0.6 s, and the two indexes then listed the same items. |
| A devnet that 0.2.0 founded, 0.3.0 converted and ran, and the vote then halted | Its balance and statement were whole, and it paid a withdrawal. 0.3.0's `devnet upgrade --old` had halted uncleanly at its first try. |

Not run: a bridge of full size, a large state, the veto on, a bridge that had replaced a sequencer, and a devnet of 0.1.0.

## Wrong guesses

- We meant the stored bridge to hold a Keelchain payment that waits in the mempool. The simulated Keelchain doesn't save its mempool, so wallets find that payment dropped. That is the harder case, so it stayed.
- A deposit of 120 coins was meant to wait for Quay's stake outputs. Operators had donated enough, and it was swept at once. It took 260.
- Our first order for a crash-safe conversion finished any complete set of drafts on the next run. But 0.1.0 can start again and make more blocks while no new file has been moved in. Drafts now count only once the checkpoint has moved.
- We first called a folder blank by its log and checkpoint alone. One that had only the checkpoint's copy left passed for empty, and `--from` would have deleted that copy.
