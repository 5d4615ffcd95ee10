# N105: An operator that leaves `operators` out of its configuration can ask no founder to vouch, and so can stay in quarantine

Component: operator
Status: fixed
Tests: `one_that_lists_no_operators_does_not_start`

## How it showed

An independent tester found it. An operator joined as the guide said, and was down while every sequencer lost its old blocks. A founder that was down with it was vouched for. It stayed in quarantine, through a restart.

## Cause

With `operators` empty it asked nobody, and neither the example nor the steps for joining set that. Founders don't tell Quay where they are unless they move.

## Fix

An operator doesn't start unless `operators` has a URL for every founder, as was already so where a Veto takes several. The example and the steps for joining set it.
It also asks every operator that has told Quay its URL.

Putting the URLs in the genesis was weighed. They would be part of the network's id, and a node couldn't reach a founder by another route.

## Cost

A configuration without the list must be completed. With the veto off, an owner can no longer leave it out so as to check the founders' share of signatures itself.

## Review

An independent tester started an operator at 1c67f301 with no list, and with one a founder short. Both were refused with the reason, and it ran again with its list. `doctor` shows the fault only once a start has failed.
By reading, only the number of URLs is checked, so wrong ones pass, as do the example's two on a bridge of two founders. The guide was not run.
