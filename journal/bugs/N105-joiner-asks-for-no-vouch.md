# N105: An operator that leaves `operators` out of its configuration can ask no founder to vouch, and so can stay in quarantine

Status: open
Tests: `one_that_lists_no_operators_is_vouched_for_by_a_founder` (expected to fail)

## How it showed

An independent tester found it. An operator joined as the guide said, and was down while every sequencer lost its old blocks. A founder that was down with it was vouched for. It stayed in quarantine, through a restart.

## Cause

With `operators` empty it asked nobody, and neither the example nor the steps for joining set that. Founders don't tell Quay where they are unless they move.

## Fix

In part, and that part has no test. It asks every operator that has told Quay its URL, whatever `operators` says. The steps for joining and the example now say to list the founders.
Since sequencers [keep old blocks](H3-operator-away.md), it also takes a far longer outage, or the loss of their disks.

## What to try

Put the founders' URLs in the genesis, or refuse to start without `operators`.
