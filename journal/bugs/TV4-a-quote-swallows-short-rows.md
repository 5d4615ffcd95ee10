# TV4: `pay-batch` skips the rows after an unclosed quote, if they lack their last cells

Component: wallet service
Status: fixed
Tests: `a_quote_takes_in_no_row_that_leaves_out_its_last_cells`

An independent test had one row of four paid, with exit status 0. It showed 2 times of 2.

**Cause.** A line inside a cell counted as a swallowed row only if it was as wide as the header, though narrower rows are paid.

**Fix.** It also counts if it reaches the required columns, and has an amount under `coins`. Width alone would refuse a postal address of two lines.

The test was seen to fail. The first case passes. An independent test then broke the fix both ways: see [TX2](TX2-a-later-quote-joins-two-rows.md), whose fix replaces it.
