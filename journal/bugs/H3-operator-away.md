# H3: An operator that is cut off from the sequencers alone, for longer than they keep even old blocks (16 GiB), pays nothing until another vouches or its owner consents

Component: operator
Status: fixed
Tests: `so_does_one_that_was_cut_off_until_the_old_blocks_were_gone_too`, `they_do_after_the_shortest_pause_too`, `so_does_one_that_was_cut_off_from_the_sequencers_alone`, `so_does_one_that_missed_more_than_an_honest_quay_keeps`, `a_long_outage_is_no_breach_and_hides_no_lie`, `blocks_that_left_the_log_are_served_after_a_restart_but_not_to_an_empty_disk`, `a_jump_to_a_snapshot_costs_only_the_blocks_that_were_missed`, `old_blocks_keep_to_their_limit_and_go_once_nobody_needs_them`, `so_does_one_that_was_paused_for_longer`, `so_does_one_that_lost_keelchain_too`, `operators_that_were_all_cut_off_front_in_quarantine_until_an_owner_accepts`, `one_that_was_down_gets_an_attestation_from_one_that_has_restarted`, `veto_off_a_forged_balance_that_is_fronted_in_quarantine_takes_no_lot`, `in_quarantine_it_signs_no_claim_for_a_lot_that_is_reserved_for_it`

Also reported as K1 and PF8. It ended when [every unchecked snapshot came to mean quarantine](../unchecked-states.md). What follows is the earlier, partial fix.

## How it showed

One of the first reviews paused the only honest operator while an honest Quay pruned the blocks that it was missing. It came back by a snapshot, and offered no Payout in 12 blocks.

## Cause

Any snapshot stopped an operator until another vouched for it, and all the others may cheat. Sequencers kept 256 MiB of blocks, which a flood fills in minutes.

## Fix

**The operator gets the blocks.** A sequencer saves each block that leaves its log, up to `old_blocks_bytes`, and serves it as before (`replica/src/old_blocks.rs`). It also saves its whole log before it jumps to a snapshot,
so that it lacks only what it missed. An operator that comes back executes them all, trusts nobody, and pays and claims as usual, with the veto on or off. It saves in the same way those that it has yet to check.
Block 1 is not saved, so a node with an empty disk still gets a snapshot.

**Past that limit, an operator that has itself been away goes into *quarantine*.** It fronts with the coins that it has, raises its alarm, vouches for nobody, and signs no new Claim, Redeem, Merge or Cash. So a forged snapshot gets no lot through it.
The signing is what stops, and not just the asking, since a forged state can hold a reservation in its name. A vouch or the owner's file ends it. All peers are asked at once, so a silent one delays nothing.

"Away" rests on signs that no sequencer controls (`process/outages.rs`): a start, a gap of 10 s in a thread's heartbeat, or 10 s without its Keelchain node. A SIGCONT, which the review below found shaped to the test, is not one.
It counts as back once it executes a Quay block that brings a Keelchain block higher than the tip was when the outage ended, since older ones may have waited in a socket.

## What remains

- **One that ran throughout still stops if no sequencer has the blocks**: after 16 GiB of them, which is 64 times as long as before, or sooner if the sequencers' disks are nearly full, or have all been lost since.
  It asks each sequencer before it takes a snapshot ([N68](N68-outage-vetoes-honest-claims.md)), so one that still has them is enough. A flood that pays its fees can still fill 16 GiB in hours (derived), but must last as long as the outage.
  Captors can show an operator exactly that whenever they like, so paying in the open test means paying in `running_operators_front_no_balance_that_a_snapshot_forged`. Only sequencers that keep every block would close it,
  and no disk can, since members' requests are free. An owner can raise the limit.
- In quarantine, payouts last only as long as its coins.
- By reading: one that ran throughout, and missed over 1,024 Keelchain blocks, which is a week, may execute them faster than it checks their facts, and then stops until its owner consents.

[N68](N68-outage-vetoes-honest-claims.md) and [N32](N32-old-backup-stays-in-quarantine.md) need a snapshot too, so they have shrunk to the same cases.

## Cost

A sequencer uses up to 16 GiB more disk, and flushes twice for each MiB that leaves its log. Any node that returns with its disk, a relay or a lender too, now executes all that it missed where it would have taken a snapshot,
which is slower. Emptying its `data_dir` skips that.

Captors who catch an operator as it returns, or who make it exit, can take the coins that it holds. Before, a restart gave them the vault, and a pause gave them nothing. A reservation that it holds lapses unused while it is in quarantine.
Each operator has one more thread, and asks Keelchain for its tip once more a second.

## Changed tests

- `operators_that_were_all_cut_off_stay_stopped_until_they_are_restarted` asserted this bug and H10. It is now `operators_that_were_all_cut_off_front_in_quarantine_until_an_owner_accepts`.
- `veto_off_a_forged_balance_is_fronted_and_honest_operators_take_lots_for_it` is now `veto_off_a_forged_balance_that_is_fronted_in_quarantine_takes_no_lot`, which keeps the taking of a lot as its control.
- The helper `assert_goes_on` waited for an offer, which used to mean that a vouch had come. An offer can now come first, so it waits for the alarm to clear too.
- The tests' sequencers take a real sequencer's options, so they keep old blocks. The review's test is as it was written, and now passes by getting those. Tests that need a snapshot call `keep_no_old_blocks`.
- `so_does_one_that_was_cut_off_from_the_sequencers_alone` passes, and also asserts that no alarm rose. Its former case, in which no sequencer has the blocks, is the test that is expected to fail.
- `operators_that_were_all_cut_off_front_in_quarantine_until_an_owner_accepts` pauses for 12 s, since a shorter pause is no outage.

## What failed

The first draft of `one_that_was_down_is_vouched_for_by_one_that_has_restarted` killed the voucher just after Quay had pruned. That most likely cost it its unflushed blocks, and so put it in quarantine too. It now restarts earlier.

## Review

This was of quarantine alone, before sequencers kept old blocks.

An independent review read every path by which an operator signs. In quarantine it found none to a Claim, Redeem, Merge or Cash, and a Take, early or not, needs a Claim that it signed. It did find [N42](N42-quarantine-fronts-a-second-snapshot.md).

**Quarantine is a real cure for an operator that was down, but counting a SIGCONT is shaped to the test.** A real pause that outlasts Quay's history takes minutes, which the heartbeat sees, as `so_does_one_that_was_paused_for_longer` shows.
The signal decides only pauses of under 10 s, in which no real Quay prunes. The first test's pause stood for any loss of contact, so its passing doesn't show this bug cured, and the status is rightly open.

"Just back" also lasts longer than it sounds: until Quay brings a new Keelchain block, which is ten minutes on average, and which captors can put off while only `quay_behind` rises.

No small cure for the rest keeps H10, since no sign tells the two snapshots apart. The operator must get the blocks. Sequencers could keep them on disk, up to a cap of days, back to the oldest height that a seated operator has reported,
and an operator could also ask any relay that keeps more. It executes what it gets, so it needn't trust the source. That is untried.

Of the changed tests, the two renamed ones assert the new rule and keep their controls. `assert_goes_on` became weaker: its callers now front in quarantine, so none showed that a vouch restarts an operator that had stopped. N42's test now asserts that of the fact checker. No test of whole processes does.

An independent tester kept operators away, one paused and one stopped, once while real transfers turned the sequencers' logs over and a sequencer was replaced, and once for 1,311 nearly idle Keelchain blocks while each of four sequencers jumped to a snapshot in turn. Both times both came back by blocks, with no alarm, and a withdrawal was paid; the veto was off, and the 16 GiB limit, full disks and a week of busy blocks were not run.
The tester found one harm: a paused relay or operator now replays old blocks while `/health` and `doctor`, and at first `status`, say that all is well, and a relay on a slow link served an old balance for over a minute, where it used to be level in 3 s.

That review found the test with the longer pause eased, so `they_do_after_the_shortest_pause_too` keeps its first form, and is expected to fail. It passed before old blocks were kept:
an operator that is paused for under 10 s, while every sequencer loses the blocks that it needs, now stops where it used to front in quarantine.

An independent review, which ran nothing, tried the argument for what remains. It stands that an operator with only a snapshot can't tell an honest Quay from captors.
But keeping every block is not the only cure: a proof of execution, as in [K46](K46-nine-and-an-operator.md), would tell them apart, though that is large. And members' requests needn't be free ([K38](K38-free-duties.md)), so filling a disk could be given a price. The bug stays open.
