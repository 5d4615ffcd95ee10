# H4: Some lots have no Escape, so their coins can't leave the vault once every operator has gone

Status: open
Tests: `a_lot_whose_escape_was_once_vetoed_can_still_escape_later`, `every_full_lot_of_a_large_deposit_has_an_escape`, `so_do_deposits_of_a_little_less`, `vetoed_escapes_of_the_least_amount_dont_close_the_vault_for_good`

## How it shows

A lot gets no Escape if it is under about 2 coins, or if Quay has run out of its own stake outputs when the lot is planned. A lot whose Escape was vetoed once never gets another. Users keep their balances on Quay, but can't be paid from such lots.

## Cause

Planning goes on without a stake output of Quay's, and a used Escape doesn't make a lot due for migration.

## What to try

Hold a pool until Quay has a stake output for each lot, have donors stock for what waits, and migrate a lot whose Escape is spent. A dishonest operator that vetoes every Escape can't be told from an honest one.
