# N961: An `--id` pays twice beside a database of ids from another history

Component: wallet service
Status: fixed
Tests: `a_wallet_that_is_restored_from_its_words_pays_no_id_again`

## How it showed

An independent review restored a wallet's backup, went on paying, and then put back a database that the wallet had made before the restore. An id from after the restore was paid again. No release had this.

## Cause

The wallet's file checked only how many times records had been added to the database, and both histories had reached the same count.

## Fix

Each addition makes a new database, named by a hash of the one before and of the new records. Another history's has another name, so the wallet finds its own missing, and refuses.
The database holds 48 bits of that hash in place of the count, so a renamed one is refused too.

That costs a copy of the file once in 1,000 ids. The earlier database is then deleted, so a backup of the wallet's file that is restored without its own database refuses every `--id`.
One database with a row for each addition's hash would need no copy, and would serve such a backup. It needs another stored layout.

The database was deleted before any release had it: see [TB1](TB1-released-wallet-is-damaged.md).
