# LD1: Advanced and minted again

Component: rules
Status: fixed
Tests: `the_lender_gets_the_mint_of_what_an_unsweep_returns_and_the_depositor_is_paid_once`, `the_books_give_a_lender_the_mint_of_an_advanced_deposit_that_was_unswept`

## How it showed

In an independent test, an advanced deposit's Sweep was mined over a week late. One payment of 5 coins left its depositor with 9.9991, and the lender 5 short.

## Cause

The deposit ended as refunded, which wrote its advance off. The Unsweep's output was then a new deposit that knew nothing of it. Our test first failed on a sibling: that one could be advanced a second time.

## Fix

The debt follows the coins. As soon as the Unsweep is mined, its output counts as advanced by the same lender for nothing, so its mint is the lender's. If its address is closed, the debt waits in a table.

Copying the first advance to the new row was weighed. But history and back ends would then have credited it once for each outpoint.

## Cost

The lender bears the fees of the Unsweep and the second Sweep. It still stops with `advance_lost` at the write-off, and its books show the recovery as income.

## The first case again

On real processes the depositor has 4.9994, and the lender 50.0004 of its 50.
