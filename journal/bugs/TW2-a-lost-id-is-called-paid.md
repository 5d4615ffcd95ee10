# TW2: After Quay loses blocks, a repeated `send --id` exits 0 and pays nothing

Component: wallet
Status: fixed
Tests: `an_id_that_quay_proves_unpaid_is_not_called_paid_on_the_files_word`

An independent test restored every node from a backup, with the owners' consent, and ran a `send --id` and a `withdraw --id` again. Both printed their first results, though Quay had neither. An earlier test had seen that once after a fork.

**Cause.** The wallet's file answered for an id that Quay had paid, with no look at Quay.

**Fix.** The file notes that Quay has the key, and a repeat fails if Quay proves otherwise. It doesn't pay again, since a withdrawal in lost blocks may have been paid on Keelchain. Payments by b1c5baa3 have no key, and are answered as before.
While Quay gives no answer the first result is still printed, as a confirmed block is promised to stay.

The test edits the file to hold what lost blocks leave, and was seen to fail. The first case passes. An independent test then found two ways past the fix: [TX3](TX3-an-interrupted-withdrawal-in-lost-blocks.md) and [TX7](TX7-a-floor-above-the-tip-passes-for-silence.md).

**Cost.** A repeat asks Quay, and waits for it as other commands do if its nodes hang.
