# K63: All operators together can rob the vault, a reorg of 6 can undo a mint, and four absent sequencers stop payouts

Component: operator
Status: a limit
Tests: `all_operators_colluding_rob_the_vault_with_or_without_the_veto`

## How it shows

The first reviews listed it, from the project's own documents and journal.
The trust tests show these.

## Cause

Each is outside the brief's assumptions.

## What to try

An independent review, which read the code and ran nothing, refuted the claim that nothing can fix this. Being outside the assumptions doesn't make a fault incurable. Each of the three has a part that can be fixed.

1. **A reorg of 6 (done).** Quay [goes on](../resuming-after-a-reorg.md) once all that it had buried is buried again. If a minted deposit is gone, nothing can restore promise 1, and a [refounding](../refounding.md) shares out the loss.
2. **All operators (large).** They rob a lot by its key path, which needs no seal. Make that path unspendable, and require the covenant and the seal together, on deposits too.
   Takes, Escapes and Redeems are sealed already; migrations, Sweeps and early Takes would be. All 40 could then take nothing while Quay is honest. It costs a seal's bytes on each input, unless the seal is a FROST key.
   It needs sealed Takes.
3. **Four absent sequencers (large).** No quorum that is safe against 3 cheats can do without 4 of 12, so Quay must stop. With the veto off its users needn't wait for good, since the rest can refound it.

## Review

A second independent review, which ran nothing, agreed that each of the three has a part that can be fixed, so the bug stays open.
Two limits stood. No quorum of 12 is both safe against 3 cheats and live with 4 absent, unless messages are timely. And a reorg that removes a minted deposit breaks promise 1 at once, whatever Quay does. A reserve in the vault could make up such a loss afterwards, but only up to its size.

## Where it stands

Four absent sequencers, and a reorg that removes a minted deposit, have no fix beyond a refounding, by the arguments above, which two reviews tried. **The fix for a robbery by all operators remains untried**, so the bug is open.
It changes the script of every deposit and lot.
