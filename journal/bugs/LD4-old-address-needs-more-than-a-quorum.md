# LD4: After a sequencer is replaced, older deposit addresses need more than a quorum

Status: open
Tests: `a_quorum_and_an_operator_sweep_an_address_from_before_a_replacement` (expected to fail), `control_a_quorum_and_an_operator_sweep_a_new_address_after_a_replacement`

## How it shows

In an independent test, one seat of four was replaced. Another sequencer and an operator then stopped. A deposit to an address from before timed out, and was left to its Refund.

## Cause

With an operator away, a Sweep needs a quorum of the address's own seal, in which the newcomer has no part. `ferry_seal_margin` doesn't count addresses.

## Not reached

No fix was built. An address with the seal in script names the old keys for good, so nothing can mend it. For a FROST key, the others could repair the lost share for the newcomer, in two more rounds of requests.
But the replaced holder keeps its copy, so a share would be a cheat's if any of its holders ever was. That needs a refresh of all the shares too, and a review.
