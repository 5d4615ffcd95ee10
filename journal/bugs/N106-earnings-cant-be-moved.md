# N106: No command moves a sequencer's fees or a watcher's bounties

Component: operating and upgrading
Status: fixed
Tests: `a_sequencers_fees_and_a_watchers_bounties_can_be_collected`

## How it showed

An independent tester found it. The documents tell a replaced sequencer's owner to move its fees and then destroy its key, but no shipped program could sign a payment from that account, or from a watcher's.

## Cause

Only the operator and the lender had such a command.

## Fix

`ferryd keys collect KEY-FILE ACCOUNT` sends all that both accounts hold, less Quay's fee. It needs only the key and the network file, so it works for a node that has been replaced.

## Cost

One more command.

## Review

An independent tester collected real fees from two running sequencers and a replaced one. The sums arrived, a second run sent nothing, and the sequencers stayed healthy. A watcher's bounty was not run.
