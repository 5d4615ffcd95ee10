# K72: One overload run reported promises 1, 4 and 5 broken, and its record was lost

Component: tests
Status: fixed
Tests: `nor_is_the_take_that_repays_it_thought_a_theft`, `one_that_was_taken_and_archived_unheard_is_not_thought_refused`, `the_record_of_a_run_that_failed_is_kept_and_can_be_audited_again`

## How it shows

The first reviews listed it, from the project's own documents and journal.
Three repeats showed only promise 3. A fault of the audit, since mended, would explain it.

## Cause

A false alarm of the audit, which `6d5b37cd` mended. The run can't be replayed: its record is gone, its build was an experiment that was never committed, and processes don't replay exactly. So this is shown by
reproducing the report, and not from the record. What survives of it is [two](../no-cliff.md) [summaries](../audit.md#a-false-alarm-under-overload) of its log.

While Quay was short of room, the audit took a withdrawal that no client had heard of for refused, unless it found its row. It didn't look in the archive. `scripts/bugs/audit-overlooks-the-archive.patch`
puts that back, and `had_no_room` is otherwise as it was, but for a later rule on lag. An honest bridge in memory then draws this:

| the lost log | the old audit, on an honest bridge |
| --- | --- |
| Promise 4: five operators held coins that they "never paid out" | The same words. The Payouts paid withdrawals that the books didn't have, so they earned nothing. |
| Promise 5: 805 accounts showed less than their history gave, and none more | The same. Quay had debited them, and the books hadn't. |
| Promise 1 | Only once an operator is repaid for such a Payout: its Take looks like a theft, and the vault looks short. The earlier test stopped before that, and gave 4 and 5 alone. |
| Nothing of promise 2 | The same. |
| Promise 3 is not named, but every run at that load broke it | It breaks too: each such withdrawal "was never asked for". |

**The two figures agree with each other** (derived). The scenario's withdrawals average 0.616 coins, so 1,100 coins are about 1,790 of them, give or take 7%. That many draws from its 40,000 wallets hit about 725 different ones,
and 2,000 hit 794. So the operators' excess is about what the short accounts would have withdrawn. A bridge that invented credit would have left no account short, and one that lost balances would have given operators nothing.

A second fault in the same run can't be ruled out. Nothing in the summaries needs one.

## Fix

The audit's was made then. Now [a failing record is always kept](../test-rig.md#keeping-records).

## What was tried before

`scenarios/overload/crashes-and-cheats.toml --load 3 --users-first` was run at ed662da5, on 8 cores that compilers shared, at a load average of 200 to 470. The nodes got about a core and a quarter in all, in the first run.

| seed | promise 3 | promises 1, 2, 4 and 5 | longest stall | deposits minted |
| ---: | ---: | ---: | ---: | ---: |
| 1 | 227,610 violations | 0 | 45 s | 0 |
| 2 | 180,449 | 0 | 33 s | 0 |

Seed 3 was stopped halfway, to free the machine. Those runs had the mended audit, so they could not have shown it.
