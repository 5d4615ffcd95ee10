# N2103: Twelve words don't restore a wallet that acts for another account, or has an outside signer

Status: open
Tests: `the_words_of_a_key_that_acts_for_an_account_restore_that_account`, which is expected to fail

Promise 67 says that twelve words restore a wallet, and an independent review of the promises noted the two exceptions. No coins are lost: `restore` takes `--account` and `--signer`, and neither is secret.

**Cause.** Both are chosen apart from the words, and no ledger is searched for them.

No fix was built. Quay or an indexer could list the accounts whose policies name a key. But anyone can name a key in a policy, so a wallet that believed that list could be led to take deposits for a stranger's account.

A second look found no whole cure. `new` works offline, so the same words with two different `--account` or `--signer` options leave both ledgers the same, and `restore` has nothing to tell them apart by. Twelve words hold 128 bits, and an account alone has 256.
A key that has signed for an account does prove its choice, but an owner's key may never have signed, and no index lists requests by signer.

**An independent review refuted that in part,** by reasoning alone. The argument assumes that the key is the same whatever the option, and that the words must hold the account. Neither has to be so.

- **`--account`.** `new` could derive its key from the words and the account together. `restore` would go through Quay's table of policies, and keep each account whose policy names the key that the words give for that very account. A stranger who copies the key into its own policy fails that check, and can't work out the key that would pass.
  This needs no signature, no new index and no change to Quay's rules. It finds nothing until a policy names the key, but until then the key can do nothing. The test would have to name the key first.
- **`--signer`.** The words can't give the descriptor, so it would have to be stored on a ledger, encrypted under them, before the wallet gives out an address. That takes a fee and a connection. For addresses that are made offline, the argument stands.
- **Wallets that exist** have keys that name no account. For one that never runs again, the argument stands too.

So no cure covers every wallet, but one for new wallets with `--account` is possible. It was not built, and the bug stays open.
