# N2602: The second checker raised a false alarm at each returned fee

Component: tests
Status: fixed
Tests: `test_a_mint_returns_to_the_depositor_just_what_is_over_the_advance_and_the_lenders_fee`

In `attesters-vanish-with-books-open` it said that 42 accounts were off by about 550 units, and their lender by 112,965. The audit passed the same record.

**Cause.** It took a depositor's credit from the row's advance, which [no longer rises at the mint](PC2-a-final-advance-changes.md). CI plays none of its scenarios, so that change didn't show.

**Fix.** It works the returned part out from the mint, the advance and the lender's fee, and demands that an advance never changes. Where a Sweep was replaced and a reorg came near too, the record can't tell which fee applied, so it allows each that could have. It then says that it can't spoil a lender's balance.

**What failed.** The first form allowed any amount between those fees, and pooled that doubt. An independent review found that this could void the test of a lender's whole balance.
