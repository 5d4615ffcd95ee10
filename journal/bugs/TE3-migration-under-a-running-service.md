# TE3: A migration strands a running old service's payouts

Component: wallet service
Status: fixed
Tests: `a_files_failed_row_is_tried_again_and_its_own_program_can_write_no_more`

## How it showed

An independent test ran the new `statement` on the database of a running service of release b1c5baa3. That service's next orders became `unknown`, and were never paid. No release had this.

## Cause

The new program stored a random next nonce, which the old one took for its very first.

## Fix

The column has another name, so the old service's writes fail, and it takes no order until it is replaced.

Its test was not seen to fail. The case that first showed it passes.
