# MR1: When the operators on duty are lost together, every other one fetches the whole state

Component: operator
Status: fixed
Tests: `no_outage_of_a_third_of_the_roster_with_adjacent_ids_takes_all_who_are_on_duty`, `those_who_step_in_double_with_each_block_and_the_last_of_forty_waits_nine`

## How it shows

[In one run](../runs/several-machines.md#with-the-turn-watch), the region with the first ten operators lost power. Within 20 s the 30 others, all light, began to fetch 5 million wallets and execute every block since.
Of those, 23 became light again within seconds of finishing, and fetched it all once more. Operators used 4,662 s of CPU, and no limit was missed.

One host had 8 GiB of disk for two sequencers, four operators and their Keelchain nodes. It filled after they came back, which stopped both sequencers and failed the run. In [a later run](../runs/several-machines.md#with-a-returning-operator-that-stays-full) it filled again, with three full operators and two sequencers of 1.3 to 1.4 GiB each, so that host was simply too small.

## Cause

Every operator stepped in after 6 blocks with no attestation. Those on duty and their substitutes had adjacent ids, so one region held them all. Becoming full took about 50 s, which is 17 of that run's blocks.
At Keelchain's real pace the first to step in would have an hour (derived), so the run's short blocks make this far likelier.

The second fetch had another cause. Two of those on duty turned light as they came back, which has been mended since. The third's disk then filled, so again nobody attested.

The fetches are what slowed Quay. These are from that run's `views` logs, during the same 5,000 withdrawals a second and on the same bare quorum:

| ms | the 10 s before the first fetch | the 15 s after all had begun |
| --- | --- | --- |
| The leader makes a block | Mostly 10 to 60 | Mostly 50 to 500 |
| From then until the last voter has judged it | Mostly 130 to 400 | Mostly 300 to 1,080 |

## Fix

| change | what it gains (derived) | what it costs |
| --- | --- | --- |
| The rota takes an operator from each third of the roster in turn: 0, 14 and 28 of 40 | An outage of adjacent ids leaves an attester. Only the substitute for one that is lost fetches the state. | Nothing. Rosters of under 12 keep their order, since at most 8 could step in. |
| After the second group, three step in at 6 blocks, and then 6, 12 and the rest at 7, 8 and 9 | If six attesters fail, three fetch the state where 34 did. | Among 39 that stay up and withhold their attestations, a lone honest operator's first draw waits up to 3 more blocks. No Payout waits for an attestation. |

Operators that are dead are skipped as before, so the last one alive is on duty within two blocks of being listed. All still step in at 4 GiB, which is what keeps the blocks from being dropped first.

| not chosen | why |
| --- | --- |
| Doubling groups from 3 blocks on, so that the last still waits 6 | A starved Quay would have more operators become full, and sooner, than it does today. |
| A minute for each group, by the clock | With short blocks, a lone honest operator would wait hundreds of them. |
| An operator stops fetching once another attests | Cheats would attest just before it finished, and have it fetch the state again and again. |

## What is left

If all three on duty fail and becoming full takes over 6 blocks, all the rest still begin. That needs blocks of a few seconds, or a download of an hour.
