# N1100: A deposit that a coinbase pays is never seen

Component: rules
Status: fixed
Tests: `a_coinbase_is_a_deposit_once_it_is_mature_whenever_its_address_was_opened`

## How it showed

It was a lead from reading, which the test confirmed: after 100 blocks Quay had no row. A mining pool that pays from its coinbase would have left its miner to a Refund.

## Cause

Views left coinbases out, on the ground that one can't be swept before a deposit's timeout. That holds for the tests' 48 blocks, but production has 288. [K65](K65-coinbase-deposit.md) had noted it as harmless.

## Fix

A view keeps a coinbase's outputs apart, and the search for deposits meets them with the block that makes them mature. The deposit keeps its own height, so its timeout is right. Signers' checks find it too.

## Cost

It is minted after 106 blocks, and isn't listed for the first 100. It was not run on real processes.
