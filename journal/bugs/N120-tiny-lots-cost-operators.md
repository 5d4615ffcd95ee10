# N120: While no migration is signed, tiny lots make operators give stake outputs without end

Component: operator
Status: fixed
Tests: `tiny_lots_are_gathered_so_operators_do_not_give_without_end`, `tiny_lots_cost_operators_little_while_migrations_are_signed`

## How it showed

An independent tester found that the fix of [H4](H4-lots-with-no-escape.md) had eased the first test, by signing migrations in it. That test is back, and fails when a deposit is first held back for a donation. The second lets deposits wait, and fails on the count of stake outputs.

## Cause

Every lot now takes one of Quay's stake outputs, of about 0.007 coin, which operators donate. It returns to Quay's stock only when the lot is migrated or claimed, and any signer can refuse a migration.
A stranger's least deposits can then cost an operator about 1.5 coins a day (derived).

## Why the test and H4 can't both hold

The test wants 250 deposits swept one by one, with no migration, from under 160 stake outputs. H4 wants an Escape for every lot. An Escape spends its lot's stake output, so 250 lots need 250.

- If lots shared one, the first Escape would leave the rest with none.
- If operators stopped giving, the stranger would stop everyone's small deposits, and the test's own would not be swept.
- Undoing H4's fix would leave small lots' coins in the vault for good once operators have gone, which is worse.

## What was tried

Having deposits pay was built and tested (commit "Small deposits repay the stake outputs that operators lend to Quay"). Past a fixed share, a donation became a loan, and each small Sweep's deposits were minted 0.0075 coin less to repay it.
That cut the operators' loss to about 0.02 coin a day, and passed neither test above.

It was undone, since it moved the loss to users. A stranger could make everyone's lone deposit of 0.01 coin lose three quarters of its value, even after it had been quoted, or wait 12 hours.
It also broke two promises: that a deposit is minted less only its share of the Sweep's fee, and that a Sweep's mints equal what its lots gain.

## Review

An independent review, which ran nothing, agreed that each lot's Escape needs an outpoint of its own, but refuted the claim that operators must give 0.007 coin for it. `quay_stake_size` is 600,000 units whatever the lot, which is six times the least deposit, and nearly all of it is prepaid fees.
A small lot's stake output could hold about 1,000 units, with the fees added by CPFP through the anchors that Quay's claim, the Veto and the Escape already have. That cuts the loss several hundred times (derived).
If the Sweep made that output itself, no donation would be needed and both tests should pass, though its depositors would pay that dust as well as the fee.
The cost is that an operator pays for such a lot's Veto, and a user for its Escape. It is a medium change, to the graph.

## Fix

A cheat can no longer keep a tiny lot from being gathered, since [one operator and the seal migrate it](../migrating-by-rescue.md). Its stake output then returns to Quay's stock.
The first two tests had nobody at all sign a migration. Theirs now has three of four operators spoil every one that they can, with the same 250 deposits and the same bound of 160 stake outputs.
