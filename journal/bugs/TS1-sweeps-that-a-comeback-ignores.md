# TS1: On old images, Quay resumes beside a Sweep that only a lost block explains

Status: open
Tests: none

An independent test of [TR1](TR1-traces-that-did-not-count.md)'s fix restored every member from images that were older than a deposit of 7 coins and a transfer of 5. Quay resumed unaided, with no alarm. The transfer was lost, and the deposit was neither minted nor refundable.
It showed two ways, each 2 times of 2, and the sequencers held back in both controls.

- The address was from before a sequencer's replacement. Its Sweep took the key path, which still needs every present operator.
- The address was opened after the images, and one operator was down. Its Sweep took the rescue leaf, so its witness names the present seal.

## Cause

`is_guarded` in `traces.rs` also asks that the sequencers are unchanged, which matters only for the rescue leaf. And `needed_a_block` looks only at known outpoints, never at a leaf that names the seal.

This is a part of [N422](N422-images-of-disks-drop-blocks.md), and refutes the second argument that its rest can't be fixed. No fix has been tried. By reading, the comparison also ignores a rescue of an address from before an operator joined, and Quay's own Claim while it is only in the mempool.
