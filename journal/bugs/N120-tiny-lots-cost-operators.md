# N120: While no migration is signed, a stranger's tiny deposits make operators lend Quay stake outputs without end. Deposits repay all but about 0.02 coin a day

Status: open
Tests: `tiny_lots_do_not_make_operators_give_without_end` and `nor_do_tiny_lots_whose_deposits_wait_for_a_donation` are expected to fail. For what is fixed: `tiny_deposits_repay_the_stake_outputs_that_they_make_an_operator_give`, `while_a_stake_loan_is_unpaid_every_deposit_is_minted_as_it_was_quoted`, `tiny_lots_cost_operators_little_while_migrations_are_signed`

## How it showed

An independent tester found that the fix of [H4](H4-lots-with-no-escape.md) had eased the first test, by signing migrations in it. That test is back, and fails when a deposit is first held back for a donation. The second lets deposits wait, and fails on the count of stake outputs.

## Cause

Every lot now takes one of Quay's stake outputs, of about 0.007 coin, which operators donate. It returns to Quay's stock only when the lot is migrated or claimed, and any signer can refuse a migration.
A stranger's least deposits could then cost an operator about 1.5 coins a day (derived).

## Why the test and H4 can't both hold

The test wants 250 deposits swept one by one, with no migration, from under 160 stake outputs. H4 wants an Escape for every lot. An Escape spends its lot's stake output, so 250 lots need 250.

- If lots shared one, the first Escape would leave the rest with none.
- If operators stopped giving, the stranger would stop everyone's small deposits, and the test's own would not be swept.
- Undoing H4's fix would leave small lots' coins in the vault for good once operators have gone, which is worse.

## Fix

It ends the operators' loss, though not these tests' count.

- Once Quay has had its share, 8 stake outputs for each full lot and 384 more, an operator's donation is a *stake loan*. The donor is the operator whose wallet has the payment's change.
- While a loan is unpaid, a Sweep of under 62.5 coins pays a *stake fee* of 0.0075 coin to the oldest one's donor. Its deposits are minted that much less, in proportion, and their lot holds the coins, so the vault backs the repayment.
- The fee takes at most three quarters of a Sweep. Deposits of under 0.01 coin together wait for others, or for one of four turns in each timeout.
- A loan is of 48 stake outputs at most, and only while Quay has fewer than that. A cheat can't make deposits dear by lending what nobody needs, and gets back only what it paid.

## Cost

- While a loan is unpaid, a lone small deposit pays 0.0075 coin more, which its quote includes. One that is quoted just before a loan pays it too. It gets no advance, and under 0.01 coin it may wait 12 hours.
- A Sweep's mints and its stake fee now equal what its lots gain. The audit works the fee out for itself. The independent check doesn't know of it, and would report a short mint.
- A fact's format, a table and an event are new.

## What is left

- The share is still a gift: about 2.7 coins for each committee, and 0.056 for each full lot. So is a tree of over 48, which only a burst of some 40 lots calls for.
- Deposits that pass in a turn pay less than their stake output cost, about 0.02 coin a day in all (derived). That stays owed, and later small deposits repay it, as they do the part of a tree that is still unused.
