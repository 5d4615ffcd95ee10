# N193: An operator whose `sequencers` are out of order is never repaid, and looks healthy

Component: operating and upgrading
Status: fixed
Tests: `an_operator_whose_sequencers_are_out_of_order_is_told_so`, `a_node_that_is_too_far_behind_to_know_a_newcomer_says_that_it_is_behind`

## How it showed

An independent tester reversed the list, on real processes. The operator fronted a withdrawal and claimed at every block in vain, while `/health` was 200 and `doctor` passed.
`doctor` also passed a list so short that the node refuses to start.

## Cause

An address gets its seat from its place in the list. A call is signed for one seat, so every other sequencer refuses it, and nothing reported those refusals.

## Fix

From its start an operator calls every seat, each 3 seconds, until a quorum answers. If more refuse the signature than can be cheats, twice running, it raises `sequencers_misplaced`.
`doctor` compares the seat that each sequencer claims with its place, in an operator's or a sequencer's list. Two strays fail, and one warns. An operator's list of the wrong length fails.

## Cost

The order still matters. Trying each address under every seat would give a cheat calls that are signed for honest sequencers, which it could replay to use up the operator's places there.
Going by the seat that a peer claims would let a cheat displace an honest one.

An operator with the alarm still fronts, and is repaid once the list is mended. One with so few strays that a quorum answers raises no alarm, and only `doctor` shows that it has less to spare.
Two lying sequencers can make `doctor` fail, which names them.

## Review

An independent tester ran it at 355f5e7e. A reversed list raised the alarm within 8 s, and the mended one raised none. Nor did an operator that started while two of four sequencers were down, one of which came back empty. `doctor` was only read.

By reading, one false alarm is left. An operator that joined later raises it if it starts while more sequencers than can be cheats are too far behind to know its key. It clears once they have caught up.

## The false alarm

Each call names its caller's height. A sequencer that is below it, and can't verify the signature, now answers that it is behind. Only refusals of the signature count for the alarm, so the rule of "twice running" is gone.
