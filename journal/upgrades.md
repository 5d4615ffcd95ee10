# Versions and upgrades

Since rules 3 a release keeps no old rules, and the vote ends in a halt and a conversion: see [changing the rules](changing-the-rules.md). The vote, the notice and the stores' versions are as below.

## The problem

Nothing carried a version. Rows and messages are positional, so another release's bytes could decode as something else. A node that met a block of newer rules
would have called it invalid, which its runbook reads as a captured Quay. A store that redb couldn't open was salvaged into an empty one. The only way to change a rule was to stop every node at once.

## How others do it

| | how it switches | what we took, or why not |
| --- | --- | --- |
| BIP 9 | Miners signal in blocks. 95% of a period locks it in, and it starts a period later | Signal, lock in, wait. But 5% can block it for good. |
| BIP 8 | The same by height, and it can be made to lock in at the timeout | Heights and not clocks, and a deadline that a minority can't move |
| Cosmos's `x/upgrade` | A vote names a height. Every node halts there until its binary is swapped | Halting with a clear message. But all swap at once, so the chain stops. |
| Celestia's `x/signal` | Validators signal a version. At five sixths it starts after a delay | The nearest to ours. Five sixths of 12 is 10, which 3 cheats could block. |
| TigerBeetle | One file holds several releases, and the primary switches when enough replicas have the new one | No outside coordination. Its replicas don't cheat, and one `if` is simpler than several binaries. |

## Who must be ready

| option | against |
| --- | --- |
| All sequencers | One blocks it for good. |
| A quorum of sequencers and some share of the operators | 39 operators of 40 may cheat. Any share lets them block it, and no share shows that the honest one is ready. |
| A height written into the release | Nothing checks that a quorum has it, so Quay may halt there. |
| **A quorum of sequencers, and then time for everyone else** | Cheats may be 3 of the 9, and can then halt Quay if the 3 honest laggards never upgrade. Asking for a tenth would let them block it. |

The time is `escape_blocks`, which already stands for how long every operator could be away and still return. Two weeks is long for an urgent fix, so the signals of all members cut it to `release_blocks`.
Cheats can deny only that. The notice is in Keelchain's blocks because leaders choose how fast Quay's come. Signals are counted afresh at each Keelchain block, so a
release that turns out bad can be withdrawn, and a newcomer inherits no vote.

Quay takes one Keelchain block at a time, so after a long halt it would have run through a whole notice in seconds. It starts the notice again instead. That rests on a proposer saying how far Keelchain has got, which
a cheat can leave out of its own turns. So after a halt as long as the notice, up to 3 turns of cheats could use it up (reasoned).

## Where a node stops

The version is in the state and not in the header. The last block under the old rules writes the new number, so an old node executes all that it can, and never has to decode or judge a newer block.
Clients' headers are unchanged. Three cases needed more:

- **A node that was away** gets blocks or a snapshot that may not decode, and would take its peers for liars. After 5 seconds with no block it reads that one row with a proof.
- **An old release on a newer disk** would replay the log to another root, and call it damaged. The log now notes the newest rules that it needs.
- **An operator's watcher read only its own copy of Quay**, so it would have been blind to every lot made after the height. It now goes over to proofs from the sequencers.

## Versions of stores

| option | against |
| --- | --- |
| A row in the store | It is read only after redb has opened the file, and damage can take it. The engine's folder has no rows. |
| A file beside the store | Two writes, on a disk that may be full. It can outlive the store, or be lost without it. |
| **In the name** | Names in the runbook change with it. |

Routes already began with `/v1/`, so that is the wire's version, and a call costs no more. One number covers the links too, because commonware's handshake can't say why it failed, and `/health` can.

## Version 2

Quay takes no signature from a key of small order, but did take payments to one. All zeros is such a key, and is what a program sends when it forgets to fill a field in. Version 2 rejects the transfer.
It only narrows what is valid, so it doesn't test a change of state or of encoding. A stream of undecodable blocks stands in for that, in `new_rules::`.

## What was run

All measured, on one machine.

| test | what happened |
| --- | --- |
| `cluster_membership`: `upgrade::the_rules_change_under_load_` | 4 sequencers, 4 operators, a lender and a watcher restart one at a time under load. A sequencer and an operator are left until after the height. 339 deposits were minted and 477 withdrawals paid, the slowest in 3 blocks, with no violation. Quay's longest stall was 433 ms. |
| `upgrade::an_operator_that_is_left_behind_` | It alone challenges a false claim on a lot made after it stopped. Held to its own copy of Quay, it never does. |
| `cluster_trust`: `new_rules::` | 12 cheats move to a version 3 that doesn't exist. The operator vetoes their claim, also after a restart. |
| `cluster_operating`: `versions::` | Each store and file, and the wire. |

The first test was also run once by hand on two separately built binaries. The old one had no version 2. The new one was patched so that its version 2 also added a table and a kind of request, which the old one can't decode.
It passed with the same counts, and a longest stall of 430 ms. For a tenth of a second the old operator logged that its peers lied, and then raised `unknown_rules`.

Not run: a bridge of full size, and two wire versions on the sequencers' links.

## Wrong guesses

- We thought that one error code would reach every caller. The wallet's first call asks all nodes at once and dropped their reasons, so it said that no node was ready. The test of the command line found that.
- We expected the notice after a halt to run from Keelchain's tip. It runs from the block before, since that is all a proposer vouches for.
