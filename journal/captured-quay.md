# Guarding the vault against a captured Quay

## The problem

The trust table says that even 12 sequencers can't take a lot while one honest operator is live, and that released claims go
on while Quay is halted. Both had passing tests: sequencers made their Claim, and the operator vetoed it. But those sequencers
only cheated on Keelchain, and left Quay honest. The operator's guard stood on two things that Quay controls: its state, for the
graphs, and its picture of Keelchain, for which blocks the operator keeps.

So we gave a test all 12 keys, and had it serve anything it liked to a real operator process (`cluster_trust`).

| what the sequencers do | why it worked |
| --- | --- |
| Certify that the lot was spent at height 0 | Quay drops the lot's graph. The operator checked buried spends against its view, and skipped those older than the view. |
| Certify 200 Keelchain blocks that were never mined | The view starts where Quay's needs start. That is now in the future, so it never sees the Claim. |
| Go silent for 300 blocks | The view waits for Quay once it is 256 blocks ahead, to bound its memory. |
| Say that their blocks are pruned, and hand over a snapshot without the lot | A snapshot was taken on trust. |

All four tests fail against the operator as it was. The first and last also beat the veto, by the same reasoning: a false Payout
gives credit, and credit gets a Release that the operator's own copy of Quay approves.

The fifth needed no cheat. An operator sent a Take only once Quay had seen its Release buried, so a Quay that halted in those six
blocks held the lot up, with the Release mined and the timelock run out. It now goes by its own view.

## What we chose

| hole | considered | chosen |
| --- | --- | --- |
| Backdated spends | Doubt any spend outside the view. An operator that catches up quickly has true ones there, and would stop for good. | Ask Keelchain what spent those outputs. A buried block must also be 6 deep in the operator's own view. |
| A view led astray | Let the one view always follow the tip. Sequencers need the old blocks to resume after a long halt. | At first a second view, while the first couldn't reach the tip. [Now](one-veto-path.md) an operator's view keeps to the tip, and a sequencer's doesn't. |
| Graphs that Quay drops | Keep every earlier state. | The operator's watcher already mirrors graphs to disk, so the Veto of Quay's claim reads them there. |
| A forced snapshot, veto on | Check a snapshot against Keelchain. That would mean auditing every balance back to its deposit. | Raise an alarm and approve nothing newer. An operator that was truly away too long needs a restart, and vetoes until then. |

## Wrong guesses

Two of the four tests passed at first against the old operator, so they showed nothing. The lie was dated at height 1, which was
still inside a young bridge's view, and the snapshot became the trusted state only with the next block. We found that only by
running them with the fixes taken out.

What is still open is at the end of [the trust page](../docs/concepts/assumptions.md#what-one-honest-operator-does-not-guard), and [another entry](trust-tests.md) maps each row to its tests.
