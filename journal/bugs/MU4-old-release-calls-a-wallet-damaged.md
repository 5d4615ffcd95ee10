# MU4: Release 0.3.0 calls a wallet file damaged once this release has used it

Component: wallet
Status: open
Tests: none

## How it shows

In [an independent test](../runs/upgrade-to-rules-5.md), both releases used one wallet file. After this release had run on it under rules 5, if only for `balance`, 0.3.0's commands failed, `pay` and `refund` included:

    wallet.json is damaged; use `ferry wallet restore`: unknown variant `deposit_keys`, …

The file is whole, and this release goes on with it. [Upgrading](../../docs/operating/upgrading.md#versions-of-files-and-messages) says that a program that meets another version names both, and the remedy.

Nothing was lost. 0.3.0's `restore` won't replace the file, and in two tries the wallet that it made found an earlier `pay --id` on Keelchain and didn't repeat it. But that wallet lacks the old file's records of unfinished payments.

## Cause

The file holds the changes of the roster, which have a new kind, `deposit_keys`. `WALLET_FILE` is still at version 1.

## What to try

Write version 2, and read both. 0.3.0 checks the version before the rest.
