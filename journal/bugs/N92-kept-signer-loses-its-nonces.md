# N92: After 2,048 other runs on its account, a running operator or a kept wallet can make no request

Component: storage and syncing
Status: fixed
Tests: `a_kept_signer_loses_no_nonce_to_other_programs_gaps`

## How it showed

Two independent testers found it, on real processes. After 2,100 runs of `ferryd operator withdraw`, the running operator paid no withdrawal, and said that it was healthy.
After 2,060 runs of `ferry wallet send`, a kept TypeScript wallet failed for good, and `pay-csv` called a row that had been rejected "most likely paid".

## Cause

Each command starts a run of nonces at the clock, above the one that a long-lived signer counts in. Past 2,048 runs an account closes its lowest gap, which was all of that signer's next nonces. Nothing moved it on.

## Fix

A client's signers go on from the clock once it is told that a nonce is spent, and the TypeScript wallet after any rejection. A sequencer looks at its own replica before it signs.
`pay-csv` says that a row may have lapsed unpaid if its nonce is in the lowest of very many runs.
The testers' scripts were run again. The operator paid after 2,100 commands, and the wallet from its third call on. The lapsed row is still left to its owner, since nothing shows whether it landed.

Moving to the clock every few seconds was rejected: every busy account would then hold 2,048 runs, and a stored request would lapse within hours.

## Cost

One request is still rejected first. A node sends another by itself. A wallet can't prove that the payment didn't land, so it asks its user to look before it pays that payee again.

## Review

An independent tester reran both cases on real processes. The operator paid a withdrawal after 2,100 commands, the kept wallet paid from its third call on, and `pay-csv` said that its row may have lapsed. It only read the sequencer's part.

## Since then

No gap is ever closed now that [requests expire](../expiry.md), so the cause is gone, and the code that moved signers on went with it.
