# O7: An operator loses a stake if its Claim is stranded by a migration and the mempool then loses its Release

Component: operator
Status: fixed
Tests: `a_stranded_claim_gives_its_stake_back_though_the_mempool_loses_its_release`

## How it showed

In the first reviews, a reorg buried a withheld migration together with an honest Claim, but not its Release. The Release was never sent again, and the Claim was challenged.

## Cause

Quay sealed a Release, and the operator sent one, only while the lot had a row.

## Fix

The row of `stakes` keeps the reservation, and Quay now seals its Releases while their receipts are unspent. Such a Release buys no lot, and is paid as a balance, as it was before.
While the Claim is mined and unanswered, the operator sends it like any other, and keeps its receipts and fee coins from a Merge.

## Cost

Quay approves no new Release for a stranded claim, so its fee is raised by CPFP alone.

## Review

An independent tester only read the fix, looking for a stranded Release that could buy a lot or be repaid twice, and found none.
