# NW3: On a busy machine, an absent signer is found two or three blocks late

Component: signing
Status: fixed
Tests: `a_signer_pleads_lag_only_while_its_keelchain_node_answers`, `a_member_that_others_found_away_gets_no_time_to_start`

## How it showed

In [`bad-week`](../runs/bad-week.md#absences-that-overlap), ten operators are cut off from Keelchain at block 30. They were listed at 33.9, and no plan for new deposits was signed meanwhile.
A paused operator was listed after 0.9 blocks by a sequencer whose timeouts were as usual, and after 2.2 to 2.5 by those whose timeouts had doubled.

## Cause

- An operator answered heartbeats until it was three blocks behind, though it could sign nothing new. A coordinator [found it silent](N2802-a-lost-node-passes-for-lag.md), but a busy one waits several seconds for that, and another fault often ended the plan first.
- While Quay's timeouts were stretched, one missed heartbeat was never enough. So it took two, each twice as long.
- A restarted sequencer gave each dead member twelve heartbeats to start, and alerted all the others at every one. Each then called the whole roll, every second.

## Fix

- A member that lacks Quay's newest Keelchain block answers a heartbeat only once its Keelchain node answers, or the block comes. The ten were then listed at 31.9 and 32.0, in two runs.
- While timeouts are stretched, one miss is enough for a member that said nothing at all. One that says that it is behind still gets two, since [that is what sound members do](../short-of-cpu.md#wrong-guesses) when all are slow. No test covers this rule, and it was not played at twice the peak.
- A member that Quay shows as away causes no alert, and gets no time to start.

## Cost

A member that lags makes one call to its Keelchain node for each heartbeat. If that node takes over a second to answer, the member is listed.
