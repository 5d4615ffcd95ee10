# K30: A disk that hangs stops a node's Challenges and Vetoes

Component: watcher
Status: open
Tests: `while_its_disk_hangs_it_challenges_a_claim_whose_graph_quay_withholds` (expected to fail), `while_its_disk_hangs_it_challenges_claims_on_old_lots_and_on_new_ones`, `a_false_graph_that_quay_gives_meanwhile_dismisses_no_claim`

## How it showed

The first reviews reasoned it from the code. The test has a disk that answers nothing, and two false claims: one on a lot that is on that disk, and one on a lot that came later.

## Cause

The loops that challenge and veto read the mirror with no deadline. A new lot reached them only by way of the disk, and an operator learned of it only from its own replica, which hangs too.

## Fix

- Those loops read graphs through a thread of their own. They wait a second for it, and not at all while it is behind. A late answer still counts, so a disk that is only slow loses nothing.
- While `disk_failed` is raised, the graphs that they ask for in vain are fetched from the node's own replica, or else from Quay with a proof, and held in memory. So are new rosters and stake trees.
  These stand-ins never reach the mirror, and never dismiss a claim, since Quay may be captured.
- The list of lots, which the vetoer reads at each block, is in memory.

Holding every graph in memory would need no Quay, but a captured Quay could then exhaust the memory of a node whose disk is sound.

## Cost

A thread, about 50 bytes a lot, and up to 64 MiB while the disk fails. The alarm takes 30 s to notice a hang, and Challenges that need a stand-in wait that long.

## What is left

A graph that is only on the hung disk, because Quay is down or withholds it, can't be used until the disk answers. The test hangs a simulated disk under the watcher. No test hangs a whole operator's.

## Review

An independent tester hung the disk of a real operator, and then of a watcher, paused the other guards, and had a cheat claim falsely. Each sent its Challenge in time, including a watcher that lacked the graph and fetched it once `disk_failed` was raised. Vetoes under a hung disk were only read.

## What is left open

With a hung disk, and Quay withholding graphs, a node can't challenge or veto. The first test shows that for a Challenge. No fix has been tried. One would hold in memory, up to a bound, the graphs that an operator has signed: about 45 MB for 4,000 lots (derived).
