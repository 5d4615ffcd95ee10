# NF2: The simulated Keelchain is ready before its controls listen

Component: tests
Status: fixed
Tests: `the_controls_port_opens_before_the_one_that_says_that_the_node_is_ready`

## How it showed

At a load of 175 on 14 cores, two of 480 tests failed after half a second with "the faucet can't fund this bridge: Connection refused". Every test of a whole bridge and `ferry devnet` begin in the same way.

## Cause

The node served `/health` on one port, and then bound its controls' port. A starved process can stop between the two for longer than the harness takes to call both.

## Fix

The controls' port opens first.
