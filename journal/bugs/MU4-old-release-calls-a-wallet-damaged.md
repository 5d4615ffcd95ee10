# MU4: Release 0.3.0 calls a wallet file damaged once this release has used it

Component: wallet
Status: fixed
Tests: `a_released_file_opens_and_is_saved_with_a_version_that_its_release_refuses`

## How it shows

In [an independent test](../runs/upgrade-to-rules-5.md), both releases used one wallet file. After this release had run on it under rules 5, if only for `balance`, 0.3.0's commands failed, `pay` and `refund` included:

    wallet.json is damaged; use `ferry wallet restore`: unknown variant `deposit_keys`, …

The file is whole, and this release goes on with it. [Upgrading](../../docs/operating/upgrading.md#versions-of-files-and-messages) says that a program that meets another version names both, and the remedy.

Nothing was lost. 0.3.0's `restore` won't replace the file, and in two tries the wallet that it made found an earlier `pay --id` on Keelchain and didn't repeat it. But that wallet lacks the old file's records of unfinished payments.

## Cause

The file holds the changes of the roster, which have a new kind, `deposit_keys`. `WALLET_FILE` was still at version 1.

## Fix

This release writes version 2, and reads both. 0.3.0 checks the version before the rest, and says "install a newer release".

## Cost

0.3.0 refuses the file from this release's first save, even under rules 4, where it could have read it. Writing version 1 until the file held something new would have needed a list of what 0.3.0 can read.
