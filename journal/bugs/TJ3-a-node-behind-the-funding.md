# TJ3: Through a node that is behind a wallet's funding, a mined payment looks undone

Status: open
Tests: none

## How it showed

An independent test of [keys on Keelchain](../keelchain-keys.md) found it. The wallet called the id unpaid, `cancel` forgot the payment, and the advice was to use another id.

## Cause

A coin whose transaction the node lacks counts as undone. The wallet keeps no floor for Keelchain's height.

## What was done

The messages now say that the node may be behind, and no longer advise another id. The id is called paid again once the node catches up. A floor was not built, and no test shows it yet.
