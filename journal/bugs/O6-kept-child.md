# O6: A CPFP child that a stranger kept can get an honest operator barred for 24 blocks

Status: open
Tests: `a_child_that_a_stranger_kept_gets_no_operator_barred`

## How it shows

The child spent a coin that had since funded a Payout, and the withdrawal went unpaid.

## Cause

A dear Release's change counts as float, though a signed child may spend it.

## What to try

Set that change aside when the Release is asked for.
