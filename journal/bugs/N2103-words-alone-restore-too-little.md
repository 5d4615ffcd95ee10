# N2103: Twelve words don't restore a wallet that acts for another account, or has an outside signer

Component: Wallet
Status: fixed
Tests: `words_that_need_an_account_or_a_signer_restore_no_other_wallet`, `words_state_the_needs_that_the_shared_vectors_give`, `words that need an account or a signer open no other wallet`

Promise 67 says that twelve words restore a wallet, and an independent review of the promises noted the two exceptions. No coins are lost: `restore` takes `--account` and `--signer`, and neither is secret.

**Cause.** Both are chosen apart from the words, and no ledger is searched for them.

At first no fix was built. Quay or an indexer could list the accounts whose policies name a key. But anyone can name a key in a policy, so a wallet that believed that list could be led to take deposits for a stranger's account.

A second look found no whole cure. `new` works offline, so the same words with two different `--account` or `--signer` options leave both ledgers the same, and `restore` has nothing to tell them apart by. Twelve words hold 128 bits, and an account alone has 256.
A key that has signed for an account does prove its choice, but an owner's key may never have signed, and no index lists requests by signer.

**An independent review refuted that in part,** by reasoning alone. The argument assumes that the key is the same whatever the option, and that the words must hold the account. Neither has to be so.

- **`--account`.** `new` could derive its key from the words and the account together. `restore` would go through Quay's table of policies, and keep each account whose policy names the key that the words give for that very account. A stranger who copies the key into its own policy fails that check, and can't work out the key that would pass.
  This needs no signature, no new index and no change to Quay's rules. It finds nothing until a policy names the key, but until then the key can do nothing. The test would have to name the key first.
- **`--signer`.** The words can't give the descriptor, so it would have to be stored on a ledger, encrypted under them, before the wallet gives out an address. That takes a fee and a connection. For addresses that are made offline, the argument stands.
- **Wallets that exist** have keys that name no account. For one that never runs again, the argument stands too.

So no cure covers every wallet, but one for new wallets with `--account` is possible. It was not built.

## Fix

The harm was that a restore without its option opened another wallet, with no coins and no warning. The words need not hold the account to prevent that. They need only say that one is needed.

A wallet that is made with `--account` or `--signer` gets 15 words of BIP 39: 128 random bits, then the first 32 bits of SHA-256 over `ferrybridge/needs`, those bits, and a byte of flags (1 for an account, 2 for a signer). `restore`, TypeScript's `Keys.fromMnemonic` and the web wallet refuse such words without what they need. Twelve new words always suffice.

| Option | Result |
| --- | --- |
| Let the length alone say it: 15 words for an account, 18 for a signer | Words of those lengths from another wallet would be refused, and would need a flag to restore. |
| **A tag inside the words** | Chosen. Words from elsewhere match one by chance 3 times in 2^32. |
| Also commit to which account or signer | It would catch a wrong option, but one key could no longer act for two accounts. |
| Search Quay's policies | It needs a network and a scan of a table, and does nothing for a signer. |

In the web wallet the choice of a hardware wallet now comes before the words are shown, since the words depend on it.

**What is left.** Twelve words that an earlier release made with either option say nothing, and restore as before. `restore` with no option now says so in a line. The account and the descriptor must still be kept with the words.
