# TQ1: After one long outage, a Keelchain node's stale tip had an operator veto an honest claim

Component: operator
Status: fixed
Tests: `a_node_that_starts_at_a_stale_tip_does_not_end_the_wait_for_quay`, `and_one_that_gets_the_first_block_of_such_a_burst_alone`

An independent test of [N284](N284-long-bursts-spare-a-claim.md)'s fix found it before any release. An operator was down for half of `take_blocks`. Its node showed its old tip for 5 s, with an honest Claim in it, and then jumped. Quay took 15 s more, and the claim was vetoed.

**Cause.** The jump counted as a second absence, which widened the last margin by the whole outage. We had thought that seeing a claim meant that the operator had been running.

**Fix.** The margin is widened only for a claim that has been in view for ten minutes of this run. The first test was seen to fail first.

**A wrong guess.** We first asked that the absence itself take ten minutes, and the tester's script passed with that. But a real operator that was paused for ten minutes then sent no Veto.
By reading, it found one block waiting in its socket, so the jump came a moment after a block. The second test plays that. The script passes with the final rule too.

**Cost.** The wider margin no longer acts across a restart, or on chains whose 13 blocks take under ten minutes. A node that stays at a stale tip for over ten minutes still ends the wait.
