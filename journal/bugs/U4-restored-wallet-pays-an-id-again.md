# U4: A restored wallet pays a used `--id` again

Status: open
Tests: `a_wallet_that_is_restored_from_its_words_pays_no_id_again`, `a_restored_wallet_pays_no_id_on_keelchain_again`

## How it showed

The guide admitted it. An independent test paid one id three times: from a wallet, from its words, and from an earlier copy of its file.

## Cause

The wallet's file was the only record of its ids.

## Fix

For `send` and `withdraw` it is fixed: the id is a [payment key](../payment-keys.md), for one more least fee. Ids that were paid before Quay kept keys are still only in the file.

For `pay` and `deposit` it is open, and the second test is expected to fail. Those are made on Keelchain, which has no keys. Three cures were weighed, and none was built:

- Closing the id on Quay first needs a balance there, which a first depositor lacks, and would stop `pay` while Quay is down.
- An `OP_RETURN` with the id's hash can't be found again, since nodes index only unspent outputs.
- A small unspent output as a marker can be found. It costs dust for good, and needs a search of the mempool too. This is the one to try.

The first of its tests was seen to fail without the fix. The case that first showed it, a `send`, passes.
