# K39: Quay's state, and indexers' tables, grow for good

Component: rules
Status: open
Tests: `a_double_spent_deposit_leaves_no_rows_behind`

## How it shows

The first reviews listed it, from the project's own documents and journal.
Two weeks after a deposit with a signed Sweep was double-spent, Quay still keeps rows for it. That is the only growth that a test shows.
Accounts, rosters, stake trees and dust are never removed either. A GiB costs a leader about 2 coins (derived).

## Cause

State is priced and not capped.

## Why the test's rows are kept

They are the deposit's row and its [Unsweep](../unsweep.md). The plan, its lots and its graphs go after a week.
Quay watches the deposit's output, not the coins that paid it, so it can't tell a payment that was double-spent from one that a miner holds back ([H7](H7-vanished-sweep-blocks-replacement.md)).
A payment that is held back can be mined at any later time, with its signed Sweep, and the Unsweep is then the depositor's only way to its coins. So no timeout may remove these rows.

Each set of them costs its maker a reorg that removes a payment after its Sweep was signed.

## What to try

Have the facts name a payment's inputs, and end the deposit once a rival spend of one is buried. That loses no coin and would pass the test. It adds a watch for each input, and misses a payment that is
held back or whose parent is double-spent, so it would stop no attacker. It was not tried.

Cache only the rosters in use. Accounts must keep their nonces.

## Review

An independent review, which ran nothing, refuted the claim that accounts must keep their nonces. That holds only while a request is valid for ever.
If requests expired at a height that their sender signs, which [K13](K13-overload.md) wants too, an empty account could be dropped once its last request had expired. That changes every client.

Requests now [expire](../expiry.md), accounts forget old runs of nonces, and [empty accounts are deleted](../empty-accounts.md), which also says what still grows.

A wallet now takes [about 90 bytes of memory](../ten-million-wallets.md), and an index [half of what it did](../packing-the-index.md). An index still keeps every crossing for good, which is its job.
[Flat memory](../memory.md#with-the-bounds-set-low) has what grows in a member, file by file.

## Where it stands

A fix for what still grows was not reached.
