# N147: A fee spike that begins as a queue fills, with one reorg, makes the end of that queue late

Component: operator
Status: fixed
Tests: `and_through_a_fresh_spike_of_2000_times`, `and_through_smaller_and_larger_ones`, `control_a_fresh_spike_of_twice_the_normal_rate_and_a_reorg_make_nobody_late`

## How it showed

An independent tester found it in what [N142](N142-underbidding-in-a-lasting-spike.md) leaves, in 2 runs of 2 on real processes, with one live operator and a `batch_max` of 1 coin. Strangers began to pay 2,000 times normal just as Quay accepted 93 batches.
The three rounds were mined in blocks 5, 6 and 7, and a reorg of 5 after 11 blocks put the third in block 13. At 1,000 times it was block 12.
In the test's bridge in memory, the third round is also in block 13 at 1,000 times and at 100, where the first two are in blocks 3 and 5. Why the two differ was not traced.

## Cause

`believed` allows 20, 80, 320, 1,280 and 5,120 times normal at ages 0 to 4. Admission assumes that three rounds are mined by block 6.

## Fix

A spike is believed by the age of the batch's users plus the blocks that the backlog still needs, which is 2 for each round after the first. So with a full queue an operator believes 5,120 times normal at once.

## Cost

While more than a round waits, operators pay a spike that might have passed in a block or two. They pay no more than a tenth over the going rate for it, and their ceiling is unchanged. With no queue they wait as before.
With 90 batches waiting, one block at 2,000 times normal cost an operator 2.49 coins, where it had cost 0.027.

The simulation's limit on a fee goes by the batch's age alone, so it is stricter than this rule and than N142's.

## Review

An independent tester ran 90 batches of a coin and one operator on real processes, once for each case and with no reorg. Through a lasting spike of 2,000 times normal, the rounds were mined in blocks 1, 3 and 5.
A spike of one block cost the operator 2.49 coins, against 0.027 before the fix, and saved the users one block. With 20 batches it paid 0.016 before and after.
