# N361: A withdrawal to P2WSH, P2SH, P2PKH or a key off the curve is lost

Component: rules
Status: fixed
Tests: `keelchain_lets_a_payee_spend_every_kind_of_script_that_quay_pays`, `a_withdrawal_needs_a_standard_address_a_sane_amount_and_a_high_enough_cap`, `both_accept_every_ordinary_spend`

## How it showed

An independent review withdrew to a 2-of-3 P2WSH, and Keelchain refused the spend. [W8](W8-odd-taproot.md) had left a key off the curve payable.

## Cause

Quay checked only the form of a script, and Keelchain ran none from before segwit.

## Fix

[Keelchain spends them, and Quay refuses such a key](../older-scripts.md).
