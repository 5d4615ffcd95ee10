# N269: The fixes of N260 and N262 left a false notice, a payment that is forgotten, and a race that pays twice

Component: TypeScript client
Status: fixed
Tests: `a payment that was given up ends with the parent that was replaced`, `a payment that waits behind its parent in the mempool is not forgotten`

## How it showed

An independent tester of those fixes found three faults on real processes. The web wallet said for good that a payment could still be mined, after its parent had been replaced. TypeScript forgot a payment that waited in the mempool behind its parent. And a `pay` that was retried until the awaited block came paid twice, in 2 runs of 12.

## Cause

Nothing ever spends a coin of a replaced parent. A spender in the mempool was taken for a mined one. The command line chose its coins before it checked the old one.

## Fix

A payment that is given up ends with its parent. Only a block's spend counts towards burial. The check comes first; that race has no test in the project, and the tester's case was rerun.

## Cost

None. A replaced parent that was a stranger's is [N282](N282-notice-that-never-goes.md).

## Review

An independent tester reran all three cases on real processes, and none showed again: each of 15 retried payments paid once.
The false notice remains if the parent that was replaced was somebody else's payment to the user, in 2 runs of 2. The wallet keeps no record of such a parent, so it still listed the given-up payment 20 blocks after it had been made anew.
