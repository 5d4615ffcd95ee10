# N31: An operator whose only coin keeps losing races buys no stake outputs, and is left out of new lots

Component: operator
Status: fixed
Tests: `a_wallet_of_one_coin_buys_stake_outputs_though_it_loses_every_race`, `seed_2710335_an_operator_with_ample_coins_is_in_every_lot`

## How it showed

The simulation found it, in one of 550 fresh seeds with `--replacing`, at 51bd7a97. The operator had ample coins, and 20 blocks with no fault in which to buy stake outputs.

## Cause

Its wallet was still one coin. It offered that for a Payout before its first upkeep, and then for one race after another, most of which it lost. The coin was always locked, and upkeep used only coins with no lock.
The replacement of sequencers played no part.

## Fix

That of O1, which lets upkeep go first and use a coin whose race is over. The direct test fails at 51bd7a97 and passes now.

## Cost

That of O1: the coin that buys stake outputs pays no withdrawal for a block.

## Review

An independent review read the fix, ran nothing, and found no fault. Upkeep may use the coin as soon as Quay sees its race end, which is no later than another Payout may, and each step tries upkeep first.
A restart forgets what was unfunded, until the next pass.

A race that bribes keep open still binds the only coin for that long (reasoned, as in O1). The direct test asks only that stake outputs are bought, and the seed checks the lots.
