# How Keelchain checks, mines and saves a block

## The problem

A full block must go in and come out in under a second, no block that anyone saw may be lost to a kill, and the same rules
must run in a seeded simulation with no disk or clock.

## Signatures once, outside the lock

An outpoint names one output on every branch, so a script that passed once passes for ever. Admission is therefore three
steps: look up the spent outputs under a read lock, check signatures with no lock, and check under the write lock that the
inputs are still there. Only a `Verified` transaction can enter a block, and mining, reorgs and restarts check no signature.
Spends and timelocks depend on the branch, so those are checked again for every block. The 50 or so nodes that send the same
Challenge cost one check once it is in the mempool.

A full block of 6,491 payments takes 154 ms on 8 cores: about 100 to admit, 35 to mine and save, and 14 to serve and parse.
I expected the parallel check to be what met the one-second target. It isn't: one core takes 400 ms. What the three steps buy
is that readers don't wait behind a batch's signatures.

Taproot key paths skip `miniscript` and go straight to libsecp256k1. Leaves use its interpreter, with one sighash cache for
each 64 inputs, so a large Sweep is checked on several cores. journal/kernel-differential.md tests the rules added around it.

## Plan, save, apply

| option | trouble |
| --- | --- |
| Apply, then save | a follower can see a block that a kill then loses |
| Apply and save under the write lock | every reader waits for the disk, and a failed write leaves memory ahead of it |
| **Plan without changing anything, save, then apply** | the mempool moves on meanwhile |

The last is what a real miner lives with: a replacement that arrives after the plan loses to the block. A reorg is planned the
same way, on a view of the chain at its fork, and saved as one record. So an impossible reorg changes nothing, and no crash
leaves half of one. A simulation just skips the middle step.

`cluster_keelchain.rs` kills the process 24 times while it writes blocks and reorgs. With the save moved after the
announcement, it fails. It cannot show what a power cut would do; for that we rely on redb's synced commits.

## A log of changes, and indexes in memory

Keeping coins and indexes in redb would bound memory, at some 40,000 keyed writes for a full block (derived: six for each
payment), and would put a disk under every rule. Instead redb holds one record for each change, and the indexes are rebuilt
at start. The price, measured: 13 MiB for each full block for ever, and 0.3 s to restart with nine. A run of 260 full blocks
would take 3.3 GiB (derived), and so would a Keelchain left on for long enough under lighter load. If that starts to matter,
old blocks' transactions should be read from the disk.

The mempool is not saved, as in a Core node that crashes. That is deliberate: a bridge that forgets to send again should
fail here.

## Do the tests bite?

The ledger's tests passed on their first run, which says little. So I broke nine things in turn: the four script traps, the
absolute fee rule, a relative timelock by one block, the strangers' gap fillers, the coin index's undo in a reorg, and the
order of saving and announcing. Each made at least one test fail. Only the seeded storms caught the coin index; they compare
it with coins rebuilt from the blocks' bytes.
