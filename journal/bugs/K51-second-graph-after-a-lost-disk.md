# K51: With nine dishonest sequencers, an operator that lost its disk signs a second graph for a held-back Sweep

Component: operator
Status: open
Tests: `with_an_empty_disk_it_does_sign_a_second_graph_for_a_sweep_that_is_held_back`

## How it shows

The first reviews listed it, from the project's own documents and journal.
A trust test shows it.

## Cause

Its only record of what it signed was on that disk.

## What to try

An independent review, which read the code and ran nothing, refuted the claim that nothing can fix this. The operator needs no memory if a lot's outpoint can have only one graph.

1. **Sign nothing that could be from before the loss (small).** A Sweep's txid commits to its `day`. An operator with an empty disk would note its own Keelchain node's day, and sign graphs only for Sweeps of a later one.
   Signers must also refuse a day that is yet to come, and founders need an exemption. It would sign nothing for up to a day, which holds up deposits with the veto on. An old backup would go unnoticed.
2. **Commit to the graph in the lot's output (medium).** Tweak its key by the hash of all that the graph depends on. Another graph then spends another outpoint. This is the whole cure, and deletes the signing log.
   [The journal](../second-graphs.md#the-commitment-weighed-again) puts it at 80 to 120 lines in about 25 files, and both checkers.
3. **Commit to the graphs in the Sweep's txid (smaller than 2).** A Sweep of deposits already ends with an `OP_RETURN`. Add to its hash each lot's number, `planned_at`, stake trees and indexes, and the rosters, and have signers check that.
   Another graph then spends another outpoint, and no lot's script changes. Planning must assign stakes before it derives the txid, and a migration needs that output too, at 43 vbytes.

None of these has been built. The first can't pass the test, whose two empty disks are asked on the same day.

## Weighed again

**The third cure remains untried.** It would take a new table for the hash, since a plan's row can't change, 43 vbytes on each migration, and changes to both checkers.

It would also save few lots. A second graph needs every honest signer to have lost its disk, and so the first graph too. Captors can then [hide the lot](U40-what-a-captured-quay-can-hide.md), and claim it by the first.
The cure helps only where an honest operator that didn't sign the lot holds that graph.

## Where it stands

No fix has been tried. It was read again on 2027-01-09, and no cure was built.
