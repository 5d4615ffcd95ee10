# Resuming after a deep reorg

## The problem

A reorg of 6 empty blocks removed no transaction, and stopped a bridge for good, through a restart of every node. Facts must extend the block that Quay takes as buried, and nothing could replace that block.

## What must be true again

Quay's rows follow from the transactions that it settled, and hardly from where those were mined. So nothing need be undone if the new branch buries them all. Quay now keeps their ids for 72 blocks, in `settled`: 32 bytes each.

| how to know what was settled | why not |
| --- | --- |
| Read the orphaned blocks | Only nodes that saw them can, and nothing in a block says which of its transactions Quay cared for. One stranger's double spend would stop the bridge. |
| Check that every watched output exists | A finished deposit or Take has no watch. It also needs a call to Keelchain for each lot, where a vote may use only the view. |
| **A list in the state** | Chosen. The verdict is a function of the state and a view, as facts are. |

Orphaned blocks are still the source of what is sent again, with its ancestors. Quay keeps no witnesses, and a Sweep's deposits are users' transactions. A Claim pays no fee, so it goes in a package with its Release.

## How Quay moves over

Each sequencer reports the common ancestor, and the block that holds the last of the transactions. Both depend only on the branch, so honest reports are equal, and 9 equal ones replace the buried block.
A field in the facts would have done too, but operators decode the facts of the last release's blocks, and every vote would have paid for a case that may never come.

The next facts treat everything above the ancestor as a shallow reorg's blocks. Two things differ.

- **Quay reads its own past a second time.** A minted deposit is mined anew above Quay's tip, perhaps after its row has left for the archive. It would be listed again, and end as refunded. So facts leave out a deposit whose spender is in `settled`.
- **The transactions lie above the buried block** until Quay has read that far. A view must therefore hold that later block too, or a second reorg could take them unnoticed.

## What an operator checks afterwards

Quay's older facts name heights of the lost branch, and an operator checks them again whenever it starts ([N840](bugs/N840-a-restart-in-a-deep-reorg.md)).

| when to allow another height | why not |
| --- | --- |
| If its own view lost the fact's block | Built first. A restart forgot that. |
| The same, saved on disk | One that was down, or lost its disk, never saw that block. |
| If its Keelchain node has the block as an orphan | That node may have been down too. |
| If Quay reported a reburial | Nine cheats can report one, and then pass a late Sweep off as on time. |
| **If the new height would have decided the same** | Chosen. It needs only the present branch. |

So the same transaction must be buried, and the fact's block must be off the best chain. Cheats can make up such a block, so we listed what a height decides.

- **Whether a Sweep is late.** Its deadline is in its own lock time, so the operator fetches it, and both heights must be on one side of that.
- **When an ejection is proven**, with the veto on. There a false Claim may only have moved down. Its Release is checked against the view, as before.
- **A receipt's age, and what a wallet shows.** Neither moves a coin.

A missing transaction is a breach only once the view holds the fact's block, or the one under which Quay says that everything lies. Until then its node may still be fetching the new branch, and it fronts nothing.

An operator still stops if the reorg moved a minted Sweep past its deadline, or dropped a false Claim for good. Its alarm is then true: Keelchain doesn't bear out that mint or ejection.

## Wrong guesses

**Lower the buried height to the ancestor.** It needed no new row. But an operator finds a hidden spend only as that height rises, so a captured Quay could have lowered it after every block. The height stays, and `common_ancestor` says where to read from.

**Operators need no change.** One that had yet to check a fact when the reorg came would find its transaction at another height, and call Quay a liar. Our first cure asked it to have seen the reorg.

**The first test of sending again proved nothing.** It restarted the simulated Keelchain to empty the mempool, but a restart replayed the reorg, which filled it again. A smaller test that looked at the mempool showed that, and the simulation now loses it. The test then failed: deposits that Quay had seen but not settled were never sent again. Now they are too.

## Giving up what backs no balance

A depositor can double-spend its own settled Refund, and a donor its donation ([U39](bugs/U39-a-lost-refund-stops-the-bridge.md)). Quay marks both as it settles them. Sequencers send them again for 12 blocks, and then a quorum's votes strike them from `settled`.
Proving the double spend was ruled out, since Quay doesn't know all of their inputs. A donation's trees leave Quay's stock, and a lot that has one of their outputs is migrated, as one with no Escape is.

## Blocks from before the record

Rules 2 kept no `settled` ([OT14](bugs/OT14-deep-reorg-across-the-upgrade.md)). The conversion can't fill it, since the old state has no hash below its buried block. So once a reorg reaches past the record, each sequencer reads the oldest recorded block from its node's orphans, and reports its parent and what Quay relies on in it. A quorum's equal reports extend the record by that block, and so on down to the ancestor.

## What is left

- A Refund that was given up is still shown as its deposit's end.
- A donation can't be given up while an Escape waits for its tree.
- Extending the record takes a quorum whose Keelchain nodes saw the lost branch. It misses a Sweep whose rows and lots have all gone. It also misses a Take that paid an address outside its operator's wallet, which no release makes, and whose loss would cost only that operator.
