# N2800: With a few sequencers away, a leader that some pass over stalls Quay for 1.6 s

Component: sequencer and consensus
Status: fixed
Tests: `a_leader_that_two_pass_over_while_two_are_down_costs_under_a_second`, `a_split_view_is_given_up_once_a_quorum_has_voted_and_the_rest_have_had_a_timeout`

## How it showed

`bad_week` failed in CI with a p99 of 13 blocks. In [our own runs](../runs/bad-week.md), those that missed the limit had gaps of 1.6 to 1.9 s between Quay's blocks, again and again, and those with a p99 of 10 had none.
A gap is most of a Keelchain block, and a plan waits for several of Quay's blocks.

## Cause

We logged every vote of a run on slow disks. Each of the seven long views that we read was the same: one to three sequencers voted at once to skip it, seven or eight voted for its block, and the rest were down or catching up.

Each node counts a leader's strikes for itself, and forgets them when it restarts, so a minority can pass over a leader that the others give a turn. That is harmless while all are up. Here it left the block short of a quorum.
A view ended early only once four had voted to skip it, so the others waited out its whole timeout. Then all of them gave the sound leader a strike, which kept their counts apart. The rule is the same in b1c5baa3.

## Fix

Once a quorum has voted in a view, too few of them for its block, the rest get one leader's timeout. Then the view is given up. Tendermint's timeout on mixed prevotes works the same way. Only the timer changes, so safety is untouched.
The first test was seen to fail, with a stall of 1,612 ms.

| not chosen | why |
| --- | --- |
| Give up at once, counting unlinked sequencers as lost votes | One that is catching up is linked, and doesn't vote. And three cheats and one broken link could end every view, with no timeout ever growing. |
| Pass over nobody while some are away | Cheats could turn the passing over off by not voting. |

## Cost

Cheats that vote to skip can cut the time that the slowest honest voters get. Such turns count as failed, so the timeouts double, and at their longest the rule is off.
With 30 s turns nobody is passed over, so this stall is one of short turns.
