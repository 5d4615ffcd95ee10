# U4: A restored wallet pays a used `--id` again

Component: wallet service
Status: fixed
Tests: `a_wallet_that_is_restored_from_its_words_pays_no_id_again`, `nothing_is_paid_on_keelchain_under_a_new_id`

## How it showed

The guide admitted it. An independent test paid one id three times: from a wallet, from its words, and from an earlier copy of its file.

## Cause

The wallet's file was the only record of its ids.

## Fix

The id of a `send` or a `withdraw` is a [payment key](../payment-keys.md), for one more least fee. That of a `pay` or a `deposit` is [a marker on Keelchain](../keelchain-keys.md), which has the options and the cost.
A payment that is found by its marker is entered in the wallet's file as interrupted, so the code that finishes those does the rest.

The file could also be wrong the other way. It called an id unpaid once its own transaction had lost, though another copy had paid it since. It now asks Keelchain before it says so.

Each test was seen to fail without the fix. The case that first showed it, a `send`, passes.

## What no fix can reach

An id that b1c5baa3 paid left no trace of its name on either ledger, so only a wallet file can know it. The changelog says to keep that file. A dropped payment can still be mined beside its successor in [one narrow case](U27-a-payee-paid-twice.md).
