# N2103: Twelve words don't restore a wallet that acts for another account, or has an outside signer

Status: open
Tests: `the_words_of_a_key_that_acts_for_an_account_restore_that_account`, which is expected to fail

Promise 67 says that twelve words restore a wallet, and an independent review of the promises noted the two exceptions. No coins are lost: `restore` takes `--account` and `--signer`, and neither is secret.

**Cause.** Both are chosen apart from the words, and no ledger is searched for them.

No fix was built. Quay or an indexer could list the accounts whose policies name a key. But anyone can name a key in a policy, so a wallet that believed that list could be led to take deposits for a stranger's account.

A second look found no whole cure. `new` works offline, so the same words with two different `--account` or `--signer` options leave both ledgers the same, and `restore` has nothing to tell them apart by. Twelve words hold 128 bits, and an account alone has 256.
A key that has signed for an account does prove its choice, but an owner's key may never have signed, and no index lists requests by signer. Nobody else has tried to refute this.
