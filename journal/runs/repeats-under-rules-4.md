# Repeats and long runs under rules 4

The first two parts are of 3f310cfb.

## Tests that have failed by chance

Each had its usual cores to itself, on a machine whose other cores ran the simulation and compilers. Every run is counted.

| test | passed |
| --- | --- |
| `three_sequencers_run_as_twins` | 10 of 10 |
| `lots_from_before_a_replacement_are_claimed_after_it` | 10 of 10 |
| `the_members_change_under_load_with_a_clean_audit` | 10 of 10 |
| `a_long_list_says_that_there_is_more_…` | 10 of 10 |
| `a_backup_whose_blocks_are_older_than_its_votes_ends_a_halt` | 10 of 10 |
| `committee_turns_over` | 6 of 6 |
| `bad_week_on_slow_disks` | 2 of 2 |

Just before, the whole suite ran once with compilers on its cores. `bad_week_on_slow_disks` failed in that run, and `bad_week` passed. The test of growth was not repeated.

## 10,000 new seeds

**44 failed**, none with a theft or an unbacked mint. The seeds have not all been run again since the fixes that followed.

| seeds | options | failed |
| --- | --- | ---: |
| 1000000 to 1001999 | `--hard-times` | 25 |
| 1002000 to 1003999 | `--faulty-nodes` | 4 |
| 1004000 to 1004999 | Both, and `--lending` | 12 |
| 1005000 to 1006999 | None | 0 |
| 1007000 to 1008199 | `--shifting` | 0 |
| 1008200 to 1009399 | `--replacing` | 3 |
| 1009400 to 1009799 | `--stuck-pool` | 0 |
| 1009800 to 1009999 | `--production` | 0 |

| how | seeds | cause |
| --- | ---: | --- |
| An operator gave its coins away | 30 | Mostly a false alarm at a stake donation. Ten remain: [N2405](../bugs/N2405-a-dear-payment-to-itself.md) |
| Books differed from the simulation's | 5 | The simulation's own figures were wrong |
| A withdrawal was late | 5 | [N2406](../bugs/N2406-late-after-a-replacement-and-reorgs.md) and [N2701](../bugs/N2701-a-lagging-node-hides-a-cycle.md) |
| An operator was left out of a lot | 4 | [N2700](../bugs/N2700-rising-fees-hold-up-a-stake-tree.md) |

## At 1a486c68

The whole suite passed on a quiet machine, in 1,610 s. `claim_storm` had its last claim open until block 220, and may take until 260. Two more runs passed, and ended at blocks 170 and 205. At 3f310cfb it ended at 125. [N2950](../bugs/N2950-a-merge-in-a-spike.md) is the likely cause.

The 115 scripts that first showed b1c5baa3's bugs ran once each, and 103 passed.

- QC3's showed its bug once, at a sequencer that did not serve the block, and then passed.
- Eleven failed in their set-up, which is no pass: CN7, EX4, EX5, EX10, OT3, OT10, PR3, QC8, QC10, R9 and ST8.
- Seven of the 103 were run twice, since they were first given the wrong earlier release.

## At 459a22a6

The whole suite ran on 28 cores, with compilers on the other four. **One of its 2,800 Rust tests failed**, and rightly: [TW5](../bugs/TW5-a-bumped-funding-kills-the-deed.md)'s fix let a founder accept a tampered deed. That is mended.
`bad_week` had a p99 of 9 blocks, and 10 on slow disks, against a limit of 12.

## At 7656f566

The whole suite passed on a quiet machine: 2,807 Rust tests, in 1,514 s. `bad_week` had a p99 of 9, and 10 on slow disks. Three more runs of it, on 8 cores beside other load, had 11, 10, 9, and 3 of them passed.

Of the 115 scripts, 104 passed and none showed its bug. Eleven failed in their set-up, which is no pass: CN7, EX2, EX4, EX5, EX10, OT3, OT10, PR3, QC8, R9 and ST8. Mended copies of all but EX2's passed at f72f98c4.
EX2's passed at 1a486c68. It now expected a payout over the daily limit to be `failed`, and found it still `pending` after 20 s. That was not traced.
