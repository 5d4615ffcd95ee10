# R13: After signers are starved, older deposits are minted later than newer ones

Status: open
Tests: `an_older_deposit_is_swept_first_though_its_coordinators_accuse_signers` (expected to fail), `a_deposit_whose_plan_lapses_keeps_its_place_ahead_of_newer_ones`, `while_every_plan_lapses_the_window_narrows_to_the_oldest_deposits`, `the_oldest_plan_goes_first_and_takes_turns_with_seals`

## How it showed

An independent review ran `bad-week` on a machine that was loaded five times over. The deposits of one block went through ten plans, and took 32 blocks. Those of the next six were minted nine blocks before them.

## Cause

That run was not traced, but the first test shows one way. The oldest plan lapses first, and a lapse narrows the signing window to the plans that remain. So its deposits got no plan until a newer one was done.
Signers then took plans by number, so the next one was served last.

## Fix

In the block that gives a plan up, its place goes to any pool that has less than a window of plans ahead of it by age. So no more are signed at once than before, and a narrower window sheds the newest deposits.
Signers' workers and coordinators' patience both order plans by their oldest deposit's block.

We first meant to let older deposits past the window at any time. But a cheat can open addresses that it paid long ago, each older than the last, and so fill all 48 places.

## Cost

A newer plan can be overtaken while its deadline runs. Old addresses' plans that keep failing now go first too, within their share of the window.

The first test was seen to fail.

## What is left open

With that fix in, a starved `bad-week` showed the same symptom, and we replayed its record. **No plan lapsed**, so the window was not the cause, and may not have been in the first run either.

Ten operators were cut off from Keelchain at block 37. From block 41 to 51 Quay made 2 to 9 blocks to each of Keelchain's, where 20 to 30 are usual. Block 37's deposits went through ten plans. Nine were dropped before their deadlines,
as sequencers accused signers, and three of those had their graphs stored. They were minted at block 57, and block 38's at 49.

An accusation ends just its accuser's plans, whatever their age or progress, so a newer plan of another coordinator can finish first. No fix was tried for that.
We can't tell from one record whether the new order helped or hurt. It put the plans of some much older deposits, first planned in those blocks, ahead of block 37's.
