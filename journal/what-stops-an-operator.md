# What stops an operator

An operator stops fronting when it no longer trusts Quay to repay it. All honest ones see the same evidence, so they stop together, and
whoever can make that evidence can break the 2 hours for everyone. An independent review did it as one operator, for under 0.01 coin
(`rolled::one_cheat_cant_make_every_honest_operator_stop_paying`). The first theft of a lot did it too, and for good.

So we listed every cause, and asked of each who can make it.

| cause | who could make it | now |
| --- | --- | --- |
| A fork, an invalid block, a false fact | a quorum's certificate | stops |
| A baton or harbour output spent with no approval | the seal | stops |
| A Release that the lot's row denies | the seal | stops |
| A Release that **no row** approves | one operator, by having the lot rolled away | doesn't stop |
| `LotStolen` | with the lock off, one operator and some miners | doesn't stop; Prometheus pages |
| With the veto on, being sent to a snapshot | more nodes than may cheat must say that the blocks are gone | stops |
| With it off, the same | the same | stops until another operator [vouches](vouching.md) |
| A deep reorg; its own disk or Keelchain node | miners; nobody | stops |

## The mistake

The operator read "Quay has no approval" as "Quay never approved". But Quay forgets a lot's approvals with the lot. It then proved the Claim genuine
from its mirror, which outlives Quay's rows on purpose. Two sources that age at different speeds were joined into one verdict.

| option | why not, or why |
| --- | --- |
| Excuse a Release whose lot the view shows spent (the review's trial) | The view forgets after `refund_blocks`, and the mirror needn't: the same mistake with a longer fuse |
| Have Quay keep every approval | Rows without end |
| **Only a row that is there can deny a Release** | Chosen. The mirror now serves Vetoes alone |

Nothing is lost by it. To drop a live lot's row a captured Quay must certify a false fact or a snapshot, and each of those stops the operator by itself.

The same reading burnt stakes: with the veto on, an honest claim whose lot had been rolled away was vetoed. A claim on a lot whose spend is buried is now left alone.

## Why a stolen lot stops nobody

It shows that the vault is short, and not that Quay lies. Receipts are still repaid from the lots that are left, and stopping would turn the loss of one lot
into a halt for every user. The cost: if the vault is emptied, the operators that fronted last bear the shortfall. Each owner is paged, and can drain.

## Going on

We had written that a restart clears the alarm. For a seal it doesn't, since the operator finds the transaction again. A flag that ignored all rogue seals would
leave it blind to the next, so `resume_after` lists transactions by id. It changes nothing about Vetoes.

We then went through every alarm that stops an operator. The runbook had told owners to move all of `data_dir` aside, which loses the graphs that they veto with. Only two files need go.

| alarm | the way on | test |
| --- | --- | --- |
| `quay_forked`, `quay_untrusted` for a false fact, `only_guarding` | Sync Quay again, and keep the mirror and the logbook | `cluster_trust`: `going_on::` |
| `quay_invalid_block` | The same | `going_on::and_after_an_invalid_block`, `and_after_a_snapshot_that_no_blocks_could_have_led_to` |
| `quay_untrusted` for blocks that it missed | A vouch, or its owner's consent | `cluster_trust`: `going_on::after_blocks_that_it_missed_it_takes_its_owners_consent` |
| `quay_untrusted` for its own Keelchain node's lag, `only_guarding` for a hang | The same restart | None of their own |
| `quay_untrusted` for a Release's seal | `resume_after` | operator: `an_operator_goes_on_after_the_seals_that_its_owner_lists_and_no_others` |
| `quay_untrusted` for a baton's | Move to the side that approved it, or else wind down | operator: `going_on::after_a_rogue_seal_` |
| `deep_reorg` | None but the old branch, or a node that has it | operator: `going_on::operators_front_again_` |
| `disk_failed` for a logbook | Its owner accepts the loss | operator: `with_a_damaged_logbook_it_signs_no_graph_until_its_owner_accepts_the_loss` |

We looked for a command that resumes Quay after a rogue seal, and found none that is safe. If the sitting operators vote, a side that has ejected the honest ones resumes too, and both pay. If every seat must, one cheat blocks it.
But the side whose seal was mined first has seen no rogue seal, and needs no command. The test of that swaps states in one process; no real sequencer has been moved from one side to the other.
