# TV6: A webhook's replay sends an added account's debit under an id that was seen

Component: indexer and webhooks
Status: fixed
Tests: `an_added_accounts_transfer_to_an_earlier_one_is_a_new_event`

An independent test added an account that had paid one already listed, and replayed. The receiver ignored that transfer as seen, and overstated the new account. It showed 2 times of 2.

**Cause.** The payer's copy, with its own id, was sent only if the payee was not listed.

**Fix.** A transfer between two listed accounts comes as both. Receivers were already told never to credit the payer's copy, and to count a debit once for each request.

The test was seen to fail. The first case passes. An independent test then found that the fix caused [TX1](TX1-a-declined-copy-resets-the-pause.md).

**Cost.** One more event for each such transfer.
