# H4: A lot whose Escape was vetoed has no other until it is migrated, which takes all of its signers

Component: operator
Status: fixed
Tests: `a_lot_gets_a_new_escape_however_often_one_is_vetoed`, `vetoed_escapes_of_the_least_amount_dont_close_the_vault_for_good`, `a_lot_whose_escape_was_once_vetoed_can_still_escape_later`, `every_full_lot_of_a_large_deposit_has_an_escape`, `so_do_deposits_of_a_little_less`, `a_stranger_that_uses_up_quays_stake_outputs_stops_no_deposit`

## How it showed

The first reviews found three kinds of lot whose coins couldn't leave the vault once every operator had gone: those under about 2 coins, those planned while Quay had no stake outputs of its own,
and those whose Escape was once vetoed. The first two are fixed. So is the third, whenever the lot's signers sign a migration before they go.

## Cause

Planning went on without a stake output of Quay's, and a used Escape didn't make a lot due for migration.

## Fix

- With the veto off, no pool is planned until Quay has a stake output for each of its lots (`has_escapes_for`). Small deposits leave the reserve of 8 alone, so they can't stop large deposits or migrations.
- Deposits then depend on one donor, who can be anyone. Operators keep Quay above its reserve even once it has had its share, and stock for the deposits that it holds back.
  While any is held back, each has a turn every 8 blocks and gives up to an eighth of its wallet. A donation that is too small for what waits doesn't put off another.
- A lot whose Escape is used is due for migration.
- The simulation and the search end each run by checking that every lot has an Escape's graph. `scripts/bugs/` has `plan-without-an-escape`, which the simulation's slice finds at seed 127.

## Cost

- A deposit that finds Quay short waits about 15 blocks if only one operator is honest, and 7 if all are (derived). If nobody at all can spare 0.08 coin, it is refunded.
- A small lot takes a stake output of about 0.007 coin, which returns to Quay's stock when the lot is gathered or claimed. A stranger who makes small lots, with a cheat that signs no migration,
  can so cost an operator one tree of 12 in 8 blocks: about 1.5 coins a day (derived). Refusing to pay would let that stranger stop small deposits. This is [N120](N120-tiny-lots-cost-operators.md).
- Each vetoed Escape costs a migration.

## What we tried that failed

Letting a small deposit use the reserve once it is 12 blocks old. An address can be opened late, so age bounds nothing, and the reserve that migrations need would be drained.

## Review

An independent tester founded a real bridge with the fewest stake outputs for Quay, and 30 small deposits in a row were all minted. An Escape was then vetoed, and once the operators had returned and gone again the same user was paid from the vault; the tester found no fault, and only read the rules for donations under attack. One test is weaker, as the journal admits: `tiny_lots_do_not_make_operators_give_without_end` now signs migrations, so nothing checks what operators give when none is signed.

## The second fix

A vetoed lot still had no Escape if one signer refused its migration. Now [one operator and the seal migrate it](../migrating-by-rescue.md), so while one honest operator is there, every Veto is followed by a new graph.

Once none is left, a graph has only the Escapes that it was signed with. An operator that stays and vetoes them all can't be stopped: Keelchain can't tell it from an honest one that holds off a captured Quay.
