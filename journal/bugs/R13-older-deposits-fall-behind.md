# R13: After signers are starved, older deposits are minted later than newer ones

Component: rules
Status: fixed
Tests: `an_older_deposit_falls_one_plan_behind_at_most_though_coordinators_accuse_different_signers`, `an_absent_signer_costs_a_late_deposit_one_plan_and_one_accuser_keeps_it_from_no_new_one`, `so_does_an_absent_substitute_whose_spares_have_worse_records`, `a_deposit_whose_plan_lapses_keeps_its_place_ahead_of_newer_ones`, `while_every_plan_lapses_the_window_narrows_to_the_oldest_deposits`, `the_oldest_plan_goes_first_and_takes_turns_with_seals`

## How it showed

An independent review ran `bad-week` on a machine that was loaded five times over. The deposits of one block went through ten plans, and took 32 blocks. Those of the next six were minted nine blocks before them.

## A first cause

That run was not traced, but the first test shows one way. The oldest plan lapses first, and a lapse narrows the signing window to the plans that remain. So its deposits got no plan until a newer one was done.
Signers then took plans by number, so the next one was served last.

### Fix

In the block that gives a plan up, its place goes to any pool that has less than a window of plans ahead of it by age. So no more are signed at once than before, and a narrower window sheds the newest deposits.
Signers' workers and coordinators' patience both order plans by their oldest deposit's block.

We first meant to let older deposits past the window at any time. But a cheat can open addresses that it paid long ago, each older than the last, and so fill all 48 places.

### Cost

A newer plan can be overtaken while its deadline runs. Old addresses' plans that keep failing now go first too, within their share of the window.

The first test was seen to fail.

## A second cause

With that fix in, a starved `bad-week` showed the same symptom, and we replayed its record. **No plan lapsed**, so the window was not the cause, and may not have been in the first run either.

Ten operators were cut off from Keelchain at block 37. From block 41 to 51 Quay made 2 to 9 blocks to each of Keelchain's, where 20 to 30 are usual. Block 37's deposits went through ten plans. Nine were dropped before their deadlines,
as sequencers accused signers, and three of those had their graphs stored. They were minted at block 57, and block 38's at 49.

We then traced every plan and accusation of three more runs. Most accusations followed a fault of the scenario's. But an accusation binds only its accuser until there are four, and a dropped plan's deposits go to whoever leads next.
So **each new coordinator lost another plan to the same absent signer**, while a newer deposit whose coordinator had already accused it went through. In one run, one killed sequencer ended plans 108, 109, 111 and 112, three of them one deposit's.
That takes a second on an idle machine, and several of Keelchain's blocks on a starved one.

### Fix

A pool that has missed a block is planned without any signer that stands accused, as far as enough are left. Its FROST sealers are its substitutes. The tests were seen to fail: four plans were lost for one, and the older deposit was signed two plans after the newer.

We ran `bad-week` once before and once after, on 4 and 6 cores of a crowded machine, and replayed both records. Before, 27 of the 105 plans that late deposits lost were lost to a signer that already stood accused when the plan was ordered.
After, 2 of 55 were, both while four sequencers stood accused, so that one had to sign. Both runs **failed** their limits, the second by more, at a load average of about 200.

| not chosen | why |
| --- | --- |
| The accuser keeps the deposit | A cheat would keep it for good, by accusing one signer after another. |
| Every plan heeds one accuser | One cheat could keep an honest operator out of every lot, and put every Sweep on the rescue path. |
| The same for old addresses, or with the veto on | The accused may be needed: an old seal can be short of holders, and an operator guards only what it signed. |
| A plan with stored graphs outlives operators that its Sweep doesn't need | It would have saved about a tenth of one run's dropped plans. See [U7](U7-deposits-refunded-unswept.md). |

### Cost

A cheat's standing accusation puts late deposits on the rescue path, with substitutes. It could already do that to the deposits that it coordinates.

## What this doesn't change

A plan needs all of its signers, so one that fails ends it. An older deposit can so still be one plan behind a newer one, whose plan was ordered without that signer.
`bad-week` has a fault in nearly every block, and on a machine so starved that signing takes longer than that, few plans finish, old or new.
`bad_week_on_slow_disks` **failed** that way on a crowded machine, with this fix in. By its record, one block's deposits lost three plans to three different absences, and none of 12 dropped plans was lost to a signer that already stood accused.
