# GC3: A damaged network file silently gives a devnet's account a real network's prefix

Component: Wallet
Status: fixed
Tests: `a_damaged_network_file_is_not_silently_taken_for_a_real_networks`

A test that saved `network.json` in 21 ways found it. `wallet new`, `restore`, `key` and `keys show` need no network file, and took one that they couldn't read for one that was absent. They then wrote `quay1…` for `tquay1…`.

**Fix.** They warn, and name the cause. They don't fail, since a stale devnet's file shouldn't stop anyone from checking a key's backup.
