# N116: A stranger's large, cheap child stopped `reclaim --fee-rate` in silence

Component: wallet
Status: fixed
Tests: `a_large_cheap_child_or_rival_is_replaced_for_what_it_pays`, `a_refusal_is_reported`

## How it showed

An independent tester found it in the fix of [K12](K12-escape-needs-a-bump.md). A child of 1,000 vbytes at under the going rate held an Escape for 25 blocks, and was never mined.

## Cause

The wallet took any earlier child to pay enough, and hid Keelchain's refusal of its own.

## Fix

It outbids an earlier child that is under the named rate, as it does [a rival](N115-good-void-replaced.md). Every refusal is shown, once.

## Cost

Such a stranger makes each step cost the user up to 1,000 vbytes more at the named rate, within [the limit](N114-padded-witness-burns-coins.md). A step that is only too early is reported as a refusal too.

## Review

An independent tester reran the case on real processes, with 12 sequencers and Keelchain reached through a relay. The stranger's child was replaced, and the Escape's claim was mined within 25 blocks, for 0.026 coin in all. Nothing was found.
