# NV1: `withdraw` says that coins have not arrived, when it can't tell

Component: wallet
Status: fixed
Tests: none; only the wording changed

## How it shows

A review found it by reading, before any release had it. A `withdraw` with no `--id` is interrupted, and run again once its row has left Quay's state, while no indexer or operator answers for the archive.
It printed "paid or reclaimed some time ago", and then "The coins have not arrived", with the advice that `--again` makes a new payment. A user who believed the second could pay twice.

## Cause

[NL1](NL1-success-with-nothing-minted.md) gave one message to every ending but a proven arrival.

## Fix

The message and the guide's table now allow for an arrival that no node shows. The command still fails, and a retry still pays nothing.
