# K13: Past its capacity, Quay accepts withdrawals that are then late, and leaves requests unanswered for over 30 seconds

Component: rules
Status: open
Tests: `a_quay_that_cant_keep_up_with_keelchain_refuses_withdrawals_until_it_has_caught_up`, `one_that_catches_up_after_a_stall_refuses_none`, `a_request_that_a_node_sits_on_is_answered_though_the_others_have_no_room_at_all` (expected to fail), `such_a_request_has_its_verdict_at_its_expiry`

## How it showed

The first reviews ran `scenarios/overload/crashes-and-cheats.toml --load 3 --users-first`, which broke promise 3 on each of three seeds, on 12 cores of a busy machine.
A smaller copy shows it in two minutes: 6 operators, one watcher, 10,000 wallets and a tenth of the reads, at `--load 1.5` on 4 cores of a busy machine.
There Quay stood still for 15 s with four sequencers out, and then stayed up to 9 blocks behind Keelchain for 20 s. About 4,000 requests were pooled, and 35,000 were open at the client.

## Cause

- **Late withdrawals.** Only a sequencer's door knew that Quay was behind, and only once its own queue was long. Repeats, requests that were pooled already and a cheat's door all got past it.
- **No answer.** A request that a silent node may hold can still land, so its client can't call it refused. Its only verdict is to land, and a starved Quay has no room for all such requests.

## Fix

The first half. Once Quay has known for 4 s that it is two or more blocks behind, there is no room for any withdrawal until it is nearer. That is a rule of the state, so it holds in blocks too, and for quotes.
The 4 s let it catch up after a mere stall with nobody refused.

The smaller copy was run twice with the rule, and broke no promise. At `--load 2` on 3 cores, Quay fell 10 blocks behind, and no withdrawal waited over 8. Before, the longest wait was 24.
These are single runs on a machine whose load varied, and neither had a stall of over 11 s, so they say nothing of unanswered requests.

## Cost

While Quay lags, nobody can start on the timeout path either. A withdrawal that was pooled already pays Quay's fee for its refusal.

## Changed tests

The audit and the independent check took "no room" with a short queue for a broken promise. They now allow it if their own record shows that Quay had been two blocks behind Keelchain for 4 s.

## What is left

- A held request now has a proven verdict [at its expiry](../expiry.md), which is 2 minutes unless its sender signs less. Until then a starved Quay can still leave it unanswered, which is what the test that is expected to fail shows.
- Withdrawals that are confirmed just before a long stall, or in the 4 s after it, can still be late. So can those in a stall that too few sequencers can [report](PC1-withdrawals-taken-while-blind.md).

[One budget of work](../one-budget.md) ended the collapse: in one run of the full-size scenario at load 3, with a short drain, no promise broke and the slowest verdict took 14 s. New addresses are now shed, held requests have a share of their own, and Quay catches up
in strides. The two cases above remain.

## What was tried

The client was made to report an overload once enough nodes had said so, though another held the request. The test that is expected to fail then passed.
But in `a_request_that_waits_in_one_queue_outlasts_the_overload_of_the_others` the client called a request rejected that the holder was about to land, so its user might pay twice. It was undone.
A holder that never lands a request looks just like one that lands it a moment after the verdict, so no client can cure this alone.

Two more were weighed, and not built. A lifetime of under 30 s would bring each verdict in time, but any stall of that length would then expire every waiting request, and each program would have to sign again.
Refusing sooner after a stall would spare only the withdrawals of those 4 s: one that was confirmed before it needs a quorum's seal, whatever Quay does afterwards.

## Review

An independent tester mined bursts of blocks under real processes. After 10 no quote was refused; after 240, quotes were refused from the fourth second until Quay had nearly caught up, and there was room again with no further block, even after a loss of power. No overload was run.
The audit and the independent check were looser than the rule, and are no longer ([K77](K77-loosened-tests.md)).

## Why the rest may have no fix

**The held request.** It is signed, and a silent node has it. Until its expiry, that node can land it in any block. So a true answer needs one of three things in a block: the request, a rival for its nonce, or a time past its expiry.
The first two need room, and any finite Quay can be offered more than it has room for. The third is the signer's choice: one that signs a lifetime of 25 s has a proven verdict within 30, from empty blocks.
Nothing that a node or a client does can shorten the lifetime of a request that is already signed.

**The late withdrawal.** Each Payout needs a quorum's seal, and approves one transaction, which can't be made before Quay has confirmed the withdrawal. If the quorum stalls for over 2 hours just after that block, nobody can pay it.
Quay can't know of that stall when it confirms. A Payout that needed no seal could be mined beside the user's reclaim, and so pay twice.

An independent review read both arguments. The second holds, given that nothing is accepted once a stall is visible, which the first test and [PC1](PC1-withdrawals-taken-while-blind.md)'s show but for the 4 s above.
The first holds only for requests that others sign. For our own clients a shorter lifetime was then tried.

## A shorter lifetime, tried and not kept

The TypeScript client was given a lifetime of 25 s, and run once against a devnet beside the one of 120 s. Both paid from a clock that was 40 s slow, so our guess that such clocks would be the obstacle was wrong there.
Then two sequencers of four were paused for 29 s, with a payment waiting. With 120 s it was paid. With 25 s it ended in `ExpiredError`.

So every payment that waits through such a stall would fail, with no cheat and no overload, to bring forward a verdict that needs a silent node and no room for repeats at any other. A client that signed again by itself would hide that failure, and with it the verdict.
It was not tried in Rust. A program that wants the verdict sooner can sign a shorter expiry, as the wallet service does for a payout's first request.
