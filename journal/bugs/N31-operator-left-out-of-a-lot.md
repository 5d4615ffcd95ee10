# N31: An operator whose only coin keeps losing races buys no stake outputs, and is left out of new lots

Status: fixed
Tests: `a_wallet_of_one_coin_buys_stake_outputs_though_it_loses_every_race`, `seed_2710335_an_operator_with_ample_coins_is_in_every_lot`

## How it showed

In one of 550 fresh seeds with `--replacing`, at 51bd7a97. The operator had ample coins, and 20 blocks with no fault in which to buy stake outputs.

## Cause

Its wallet was still one coin. It offered that for a Payout before its first upkeep, and then for one race after another, most of which it lost. The coin was always locked, and upkeep used only coins with no lock.
The replacement of sequencers played no part.

## Fix

That of O1, which lets upkeep go first and use a coin whose race is over. The direct test fails at 51bd7a97 and passes now.

## Review
