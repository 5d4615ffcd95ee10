# O2: Small lots keep an operator from claiming the full ones that would repay it

Component: operator
Status: fixed
Tests: `small_deposits_made_while_a_signer_is_away_dont_keep_it_from_full_lots`, `stuck_lots_worth_two_coins_in_all_dont_keep_it_from_full_lots`

## How it showed

In an independent review's tests, an operator fronted 1,000 of its 1,200 coins. After 175 blocks it had about 230, though full lots were free.

## Cause

Lots that can be taken early, and stuck lots, went first whatever they held. A claim ties up its receipts for as long whatever its lot, and anyone can keep making tiny lots of either kind.

## Fix

An operator that needs repaying passes over its choice if its credit pays for a lot over four times as large. It needs repaying when it is short of coins,
or its credit is over an eighth of its wallet. The second condition acts while there is still time: coins can take 152 blocks to come back.

## Cost

Such an operator claims small stuck lots only with credit that no much larger lot can use, so a leaver may wait longer for its bond. That was not measured.

## Review

An independent review read the fix. The search for a larger lot ends, and picks only lots that the credit pays for. While every operator needs repaying and lots of many sizes are free, small stuck ones may wait for long. That is reasoned, and delays only a leaver.
