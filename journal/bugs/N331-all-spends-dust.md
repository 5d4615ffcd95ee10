# N331: `all` spends dust at a loss

Component: wallet
Status: fixed
Tests: `with_no_estimate_all_pays_the_normal_rate_and_spends_no_dust`

## How it showed

An independent review sent a wallet 1,000 outputs of 330 units beside a coin of 200,000. A named amount of 195,000 could be paid, and `all` found too little for the fee.

## Cause

`all` had its own way of choosing coins, which took every one.

## Fix

One function chooses the coins of every transaction, and adds none that holds no more than its own fee.
