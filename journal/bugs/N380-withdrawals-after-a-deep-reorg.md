# N380: After a deep reorg Quay takes withdrawals that can be neither paid nor reclaimed

Component: rules
Status: fixed
Tests: `deep_reorg_stops_the_sealing_of_a_payout_that_quay_approved`, `more_reports_than_cheats_stop_withdrawals_until_quay_learns_of_keelchain_again`, `a_report_that_was_held_back_counts_for_no_later_block`

## How it showed

An independent review reorged 6 empty blocks. Quay went on debiting withdrawals, and 330 blocks later a wallet still gave one "about 10 minutes left".

## Cause

Each sequencer knew, and Quay's state did not. It learns of Keelchain only through facts, which must extend the block that it takes as buried, so to the state a deep reorg looked like a slow block.

## Options

| option | for | against |
| --- | --- | --- |
| Each sequencer turns withdrawals away at its door | No new rule | A relay, a quote and a wallet learn nothing, nothing is proven, and one leader whose node is behind still takes them. |
| A kind of facts that says "lost" | One block, and a quorum's word | Voters must agree on a negative while each is somewhere else on the new branch, and with 4 sequencers down or behind it never passes. |
| Refuse when no Keelchain block has come for a long time | Covers a stopped Keelchain too | A timer. One honest gap in 3,000 is eight times the usual, and a withdrawal made in a mere stop ends well. |
| **Sequencers report it, and Quay believes 4 of 12** | One proven row for every reader | 3 cheats and one honest sequencer on a private fork can stop withdrawals until the next Keelchain block. Those four could halt Quay anyway. |

A report names the buried block, so one that is held back counts for no later block. Any facts clear the reports, since a quorum then holds that block again. Advances are refused too.

## What is left

Withdrawals that were taken before the fourth report, like those that were under way, wait for the bridge to recover: [K63](K63-beyond-every-assumption.md).
