# N1701: A byte-order mark became part of a passphrase

Component: node runtime
Status: fixed
Tests: `a_byte_order_mark_is_no_part_of_a_passphrase_but_keys_made_with_one_open`

An independent test of the tools saved a passphrase file as some editors do, with that mark. The key then didn't open with the words that its owner had backed up.

The file's first line was taken as it was. The mark is now left out. Keys and wallets that were made with one must still open, so a passphrase that fails is tried again with the mark before it, whether it was typed or read.
The cost is that a wrong passphrase takes twice as long to refuse.

The test was seen to fail without the fix. The first case was rerun on real processes: it failed before the fix, and passes. A key that b1c5baa3 made with the mark opens with it and without.
