# TX3: After lost blocks, an interrupted `withdraw` takes a stranger's payout for its own

Component: wallet
Status: fixed
Tests: `an_interrupted_withdrawal_that_quay_has_lost_is_not_called_made`

An independent test of [TW2](TW2-a-lost-id-is-called-paid.md)'s fix ended a `withdraw --id` while it waited, and restored every node from a backup. Another user's withdrawal got the same number, and the repeat printed that one's payout, with exit status 0. It showed 2 times of 2.

**Cause.** The file noted that Quay had the key only once the result was printed. Until then the repeat trusted the file's record, though Quay had just proven the key unused.

**Fix.** It is noted, in the same field, when Quay accepts the request. A resumed withdrawal, with an id or none, also fails if its number now has another account or script.

The test edits the file to hold what lost blocks leave, and was seen to fail both with and without an id. The first case passes. An independent test then reran it, tried plain use around it, and broke nothing.

Without a key, an interrupted `send` still goes by its confirmation, and so does a withdrawal whose number Quay doesn't show. No cure was tried for those.
