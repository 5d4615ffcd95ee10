# TV2: After a restore, the guide's back end never debits the customers paid since the backup

Component: tests
Status: fixed
Tests: `scripts/test-exchange`, whose `close` checks each debit's customer

An independent test followed the exchange's guide. Three of six customers were paid and kept their balances, while `close` said that all was well. It showed 2 times of 2.

**Cause.** A restored service lists those debits before it has their orders again, so they have no reference. The example took the customer from that alone. We had met this, and mended only the example's audit.

**Fix.** The example keeps each payout's request, and posts by that an entry that has no reference. The reference page says so. The service can do no better: a reference is in no ledger, and it can't know whether an order will ever be sent again.

With the posting taken out, `close` failed in the first case. With it, that case passes. A later test of the fix found [TX8](TX8-the-example-crashes-on-its-old-books.md).
