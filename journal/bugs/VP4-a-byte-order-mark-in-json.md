# VP4: A byte-order mark makes a JSON file unreadable

Component: Wallet
Status: fixed
Tests: `a_file_with_a_byte_order_mark_reads_as_it_did_without`

An independent test saved `network.json` and a wallet's file as Windows editors do. `refund` called the first malformed, and the second was called damaged.

**Cause.** Each reader passed the file's bytes to the JSON parser. Three readers skipped the mark, each in its own way.

**Fix.** One function, `user_files::read_text`, reads every text file that a person may have saved: network files, wallets, deeds, cards, candidacies, owners' requests, statements, configurations, tokens, secrets, cookies and passphrases. Key files skip the mark too.
A file in UTF-16 is refused with a message that names its encoding as the cause. Decoding it would take a library for a form that only PowerShell's older versions write.
