# O1: A stream of tiny withdrawals keeps an operator from buying stake outputs

Component: operator
Status: fixed
Tests: `a_stream_of_tiny_withdrawals_keeps_it_out_of_no_lot`, `stream_of_tiny_withdrawals_doesnt_keep_it_from_buying_stake_outputs`

## How it showed

An independent review kept more batches waiting than the operator had UTXOs. It bought no stake outputs, and was left out of most new lots.

## Cause

Payouts chose their coins first, and upkeep used only what they left.

## Fix

A pass that finds no coin for stake outputs, reserves, migration fees or an announcement remembers those outputs. Until they are paid for, every step tries them before any Payout,
including the steps that run ahead of Quay or of Keelchain's answers, which a mere change of order in the pass would miss. It may also use a coin that is locked to a race that is over.

## Cost

The coins of that payment pay no withdrawal for a block.

## Changed tests

The planted bug `forget-a-signed-chore` was remade for the new lines, and plants the same bug.

## Review

An independent review read the fix and found no fault. The payment is still all or nothing, so bribes that keep most of an operator's coins in waiting Payouts at every moment could starve it (reasoned).
`forget-a-signed-chore` was planted, and its test failed as expected.
