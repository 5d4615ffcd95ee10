# VP1: A withdrawal to the vault's own address is paid, and lost

Component: Rules
Status: fixed
Tests: `each_script_of_the_founders_is_refused_and_an_operators_wallet_is_not`, `so_is_a_lot_with_substitutes_from_when_its_sweep_is_sent_or_else_buried`, `so_are_the_connectors_of_an_approved_claim`, `no_command_pays_the_bridges_own_scripts_or_too_little_to_a_deposit_address`, `while Quay is down, a payment to the vault is still refused`

## How it showed

An independent test took the address that its own deposit was swept to, and withdrew 1 coin to it. The wallet said "paid, for good". The output was no lot, and nobody could get it back. Batons and receipts took coins in the same way.

## Cause

`is_payable` checked only a script's form, and nothing compared a payee with the bridge's own scripts.

## Fix

Quay lists the bridge's scripts in a table, and refuses a withdrawal to one. Every client reads that row, with its proof, before a withdrawal or a payment on Keelchain. See [payees that lose coins](../bad-payees.md).
