# K41: A deposit made with `--no-wait` or on the web is not sent again if Keelchain drops it

Component: wallet
Status: fixed
Tests: `bump_sends_a_dropped_deposit_again_that_nobody_waited_for`, `a_command_knows_its_own_payment_whether_it_has_again_or_all`

## How it showed

The first reviews listed it, from the project's own documents and journal.
The journal admitted two things. An interrupted command with `all` could not be finished, and its record later passed for a new payment of that size. And a dropped deposit is sent again only by a command that is still waiting for it.

## Cause

`all` was turned into a number before the record was looked for. A signed deposit was forgotten once its result was printed.

## Fix

A record notes that it was for `all`, and the same command takes its amount from there.

A signed deposit is [kept until it is buried](N148-two-commands-one-txid.md). `status` asks whether to send a dropped one again, and asks again before it raises the fee. The web wallet shows a notice, with buttons to send it again or give it up.
On the web no new payment is made on Keelchain until that is settled. On the command line a new one, or a withdrawal to the same address, [gives it up](N197-declined-payment-sent.md).

## What failed

At first `status` sent the deposit again unchanged and unasked. The simulated Keelchain refuses for good a transaction that a reorg dropped, and a real mempool would refuse the fee at which it evicted one. That attempt was undone.

## Cost

`status` may ask a question. With neither a terminal nor `--yes`, it only warns. The test asked for a txid that nothing can bring back, and [was changed](../changed-tests.md).

## Review

An independent tester reran the first case, which passes. By reading, it found the changed test as strict. It found that the bug remained after Ctrl-C ([N198](N198-interrupted-deposit-dropped.md)) and, after a reorg, in TypeScript ([N200](N200-given-up-and-mined.md)). It did not try the browser.
