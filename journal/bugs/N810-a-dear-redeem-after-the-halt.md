# N810: One operator is repaid twice, by a Redeem that it holds back until the halt

Component: founding and recovery
Status: fixed
Tests: `a_redeem_that_is_mined_after_the_halt_is_charged_for_whatever_its_fee`

## How it shows

An independent review found it. It has a Redeem sealed whose fee is over 1% of the lot, and sends it once Quay has halted. It gets the lot, and keeps its credit on the new bridge. In the test the bonds lost 10 coins. No sequencer cheats.

## Cause

A spend with no Take connector was charged only to an operator that it paid 99% of the lot.

## Fix

A Redeem is known by the receipt that it spends, for which only its operator can sign.
