# JL3: A failed look at the mempool hides a restored funder's swap

Component: wallet
Status: fixed
Tests: `a_failed_look_at_the_mempool_is_reported_and_hides_no_mined_marker`

## How it showed

An independent review found it by reading, before any release had it. A funder loses its disk while its funding is in the mempool, and the call for its marker's activity fails, as a flood can make it.
`swap finish` then found no swap and called its search whole, and a maker didn't search again. Nobody would take the refund, so the claimer could wait for its lock to return, and then claim.
The test shows the lost failure. The rest is reasoned.

## Cause

That call's failure was taken for an empty answer.

## Fix

The search takes up the mined fundings, and then fails. A maker searches again. `swap finish` warns that swaps may be missing, and must be run again.
