# NL1: `deposit` and `withdraw` exit with 0 though the coins never arrived

Component: wallet
Status: fixed
Tests: `a_crossing_that_does_not_arrive_fails_its_command_and_each_retry`

## How it showed

In [a check of the promises](../runs/promise-check-2027-01-s.md), four founders' deposits were never minted, and `ferry wallet deposit` exited with 0 each time.

## Cause

A waiting command stopped at any state that was not under way, printed it, and succeeded. No document said what its exit status meant.

| command | exited with 0 at | now |
| --- | --- | --- |
| `deposit` | Timed out, refunded, unsweepable or lost | Fails |
| `deposit` | Held by its fee cap | Goes on waiting, since that ends in a mint or a timeout |
| `withdraw` | Timed out | Waits a minute more, since an operator can still pay it, and then fails |
| `withdraw` | Reclaimed, stalled by a deep reorg, or ended in a way that nobody shows | Fails |
| `reclaim` | Stalled while it waited | Fails |
| `swap in`, `swap out`, `pay-batch`, an operator's `send` | Only success | As before |
| `swap finish` | Any ending of its swaps | As before: it is a list, and each entry has its state |
| `refund` | Some deposits refunded, and others in `not_refunded` | As before: one deposit that can't pay its fee must not fail the rest |

## Fix

A failure alone would have made a worse bug. A script retries on it, and a withdrawal that has timed out can still be paid, so its payee could get both. The failed command therefore keeps its record. A retry follows the same payment, and succeeds if that has arrived since. A new one takes `--again`.

## Cost

After a refund or a reclaim, an equal command fails until it is given `--again`.
