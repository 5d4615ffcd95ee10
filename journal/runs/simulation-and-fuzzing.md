# Runs of the simulation, the fuzzer and the guides

Each figure is of the commit that it names. [Testing](../../docs/internals/testing.md) has the commands.

## The simulation

The newest seeds were run at `bc360ca7`, on one shared machine. None failed. None found [N920](../bugs/N920-splits-that-merge.md) either, which that commit has.

| run | seeds |
| --- | --- |
| plain | 3020000..3024000 and 3029000..3030000 |
| `--replacing` | 3024000..3025500 |
| `--shifting` | 3025500..3027000 |
| `--lending` | 3027000..3028500 |
| `--production` | 3028500..3029000 and 3030000..3030250. We had planned 1,500, and cut that for time |
| the search | games 3020000..3025000 |
| at `7deafeca`, after later changes to splits and the state store | 3031000..3031600 plain, and 3031600..3031800 with `--replacing` |

The seeds before those were run on one shared machine, in the dev profile, at 0.6 to 1.2 CPU-seconds each, and over 4 at production's timing. The first two rows are of `d5af2fae` with padded parts and a draft of N840's fix. The others had N551's fix too.

| run | seeds | failed |
| --- | --- | --- |
| plain | 3000000..3004000 | 3000788 ([N877](../bugs/N877-the-same-lazy-coordinator.md)) and 3003082 ([N876](../bugs/N876-a-dear-challenge-with-no-rival.md)) |
| `--replacing` | 3004000..3005500 | none |
| `--shifting` | 3005500..3007000 | none |
| `--lending` | 3007000..3008500 | none |
| `--production` | 3008500..3010000, **stopped** after over 100 CPU-minutes, with an unknown number not run | 3009485 ([N881](../bugs/N881-every-escape-vetoed.md)) and 3009952 ([N882](../bugs/N882-a-migration-that-never-ends.md)) |
| plain, in a release build with the last fixes | 3010000..3011500 | 3010005: a fee of 0.66 coin in a spike, with unsealed Takes. By its shape it paid for a Challenge, as in N876 |

No failure lost a user's coins, and N877, N881 and N882 are now fixed.

The last large campaign was at `284d526`, on 16 machines of 8 cores. No seed failed: 0..10000 plain and with `--production`, 0..2000 with each of `--replacing`, `--shifting` and `--lending`, and 100,000 games of the search.

The one before was at `ce30d94`, on 9 machines of 8 cores, and took 18 minutes:

| run | seeds | failed |
| --- | --- | --- |
| plain | 0..10000 | none |
| `--production` | 0..10000 | none |
| `--replacing`, `--shifting` and `--lending` | 300..2700 each | none |
| [the search](../../docs/internals/testing.md#the-search) | 0..100000 | none |

New seeds were run with the changes up to `3b06a5f`, on 4 machines of 8 cores:

| run | seeds | failed |
| --- | --- | --- |
| plain | 200000..230000 and 260000..275000 | 269776 |
| `--production` | 200000..210000 | none |
| `--lending` | 230000..240000 | none |
| `--shifting` | 240000..250000 | none |
| `--replacing` | 250000..258000 | 257194 |
| the search | 200000..204000 | none |

Neither failure lost a user's coins. [The journal](../new-seeds.md) has the causes that were fixed, and those that [are not](../new-seeds.md#some-that-still-fail).

### Earlier results

At commit 75eb31a there was **no violation** in any of these 62,000 runs. They ran on machines of 8 cores.

| `--seeds` | `0..10000` | `10000..40000` | `0..11000 --shifting` | `0..11000 --replacing` |
| --- | ---: | ---: | ---: | ---: |
| seconds, summed over its parts | 234 | 678 | 296 | 529 |

Some of those seeds had failed before. At commit 488e2f8, 11 failed among the first 30,000 and the first 8,000 of each other kind. After three
repairs, 7 failed at 38e7c09, one of them new (2197 with `--replacing`). Three more repairs followed. Three seeds pass only because the check on fees was
replaced, by one that is looser for a Payout at the going rate. None lost a user's coins; [the journal](../simulation.md#beyond-the-first-10000) has
the causes. The 16,000 runs beyond those ranges were first made at 75eb31a, so no repair was fitted to them.

Seeds 0 to 9,999 hold 892,577 Keelchain blocks and 1,606,876 Quay blocks.

| some of their rarer paths | times | in seeds |
| --- | ---: | ---: |
| a Challenge | 22,173 | 3,946 |
| a rescue sealed with FROST | 9,823 | 3,374 |
| an early Take | 5,553 | 1,920 |
| a Void | 4,218 | 1,781 |
| a reorg that double-spends a deposit | 2,024 | 1,789 |
| a Veto of an Escape | 1,235 | 1,064 |
| a mint for a plan that Quay had given up | 418 | 335 |
| a harbour payout | 300 | 262 |
| a plan that sweeps the harbour back into a lot | 56 | 34 |
| a lot rolled by a plan that Quay had given up | 48 | 23 |
| a slow honest operator losing a stake | 11 | 11 |

## With stakes from fees, gathering and reports of coins

At dc138636, in a development build, **17 of 10,000 new seeds failed**, none with a theft, an unbacked mint or a double payment. All but the last row had `--reporting`.

| seeds, from 7,100,000 on | options | failed |
| ---: | --- | ---: |
| 1,500 | `--hard-times` | 12 |
| 3,000 | None | 3 |
| 1,000 each | `--shifting`, `--replacing` | 0 |
| 600 | `--light` | 1 |
| 600 | `--faulty-nodes --lending` | 0 |
| 200, and 100 | `--stuck-pool`, `--production` | 0 |
| 2,000 | None | 1 |

| how | seeds | cause |
| --- | --- | --- |
| A lot was closed to honest operators | 7102188, 7102368, 7109173 | The run ended while a lot was kept for the cheat that had it cut. [It now goes on](../changed-tests.md), and all three pass |
| A withdrawal was late, with poor operators and no fault | 7100002, 7100207, 7100957, 7101445 | [MY2](../bugs/MY2-two-withdrawals-get-the-last-coins.md) and [MY1](../bugs/MY1-a-mined-part-leaves-its-coins-promised.md) |
| One was late, with poor operators and four reorgs in seven blocks | 7106543 | It looks like [N878](../bugs/N878-late-batches-take-the-coins.md) |
| An operator was left out of a lot, or a deposit was not swept | 7100110, 7100875, 7101489, 7101001 | They look like [N2700](../bugs/N2700-rising-fees-hold-up-a-stake-tree.md) |
| A payment to itself was dear | 7100304, 7104045 | [MY3](../bugs/MY3-dear-payments-to-itself.md) |
| A claim was open at the end | 7100199, 7100296, 7100749 | We traced the first. With the veto on, its operators were still being repaid, in one small lot after another |

With `pay-an-outgrown-payout-again-in-the-simulation` planted, 13 of 300 of those seeds reported a withdrawal that was paid twice.

## After those were cured

[The cures](../new-seeds.md#with-poor-operators-that-report-their-coins) came first. Then, in a development build on a crowded machine, **1 of 1,636 new seeds failed**, by [ND2](../bugs/ND2-a-miss-that-was-none.md). All had `--reporting`. This is a sample, and not the 10,000.

| seeds | options | failed | CPU a seed |
| --- | --- | ---: | ---: |
| 7200000..7200700 | `--hard-times` | 0 | 1.3 s |
| 7202000..7202500 | None | 0 | 0.8 s |
| 7204500..7204600 | `--shifting` | 0 | 1.0 s |
| 7205500..7205600 | `--replacing` | 0 | 1.6 s |
| 7206500..7206600 | `--light` | 1 | 1.2 s |
| 7207100..7207200 | `--faulty-nodes --lending` | 0 | 1.0 s |
| 7207700..7207730 | `--stuck-pool` | 0 | 1.4 s |
| 7207900..7207906 | `--production` | 0 | 24 s |

## Planted bugs

`scripts/plant-bugs` at `bd66adc` caught 73 of 79. Each of the other six was then mended, planted by hand, and caught.

| missed | why | now |
| --- | --- | --- |
| `forget-a-signed-chore`, `credit-a-void-early` | A newer rule stopped the bug first | The patch removes that rule too |
| `ask-one-coordinator`, `leave-users-to-a-void`, `believe-a-spike-at-once` | Their pinned seeds no longer reach the case | Each names a direct test |
| `claim-late` | A scenario's drain sees a late Claim only if one is due as the run ends | It names a test of the operator |

## Fuzzing

The counts are from one run of `JOBS=9 scripts/fuzz` on 8 cores at commit 75eb31a, from empty corpora. It found nothing in **44,454,311 inputs**.

| target | inputs |
| --- | ---: |
| `keelchain_script` | 2,118,000 |
| `keelchain_mempool` | 52,445 |
| `starving` | 41,130, in a later run of 90 s |
| `keelchain_calls` | 292,850 |
| `keelchain_replies` | 1,266,268 |
| `web_keelchain` | 613,063 |
| `bridge_requests` | 281,927 |
| `bridge_facts` | 221,698 |
| `bridge_rows` | 5,688,457 |
| `request_signatures` | 392,822 |
| `quay_blocks` | 1,269,134 |
| `quay_proofs` | 1,681,555 |
| `quay_snapshots` | 821,923 |
| `quay_api` | 407,555 |
| `peer_messages` | 5,243,618 |
| `cosigner_calls` | 2,699,900 |
| `musig_messages` | 1,184,911 |
| `musig_nonces` | 7,400,309 |
| `frost_messages` | 509,590 |
| `veto_shares` | 3,836,661 |
| `logbook` | 159,682 |
| `descriptions` | 2,880,323 |
| `roster_changes` | 258,813 |
| `handovers` | 2,242,638 |
| `ceremony_deeds` | 1,010,342 |
| `scenario_files` | 1,489,788 |
| `node_files` | 400,752 |
| `record_files` | 29,287 |

Earlier runs found two bugs. Facts with a height near the largest made a later request overflow, so a captured Quay could have crashed
every operator, and their vetoes with them. Facts that no chain could give now make a block invalid. And a deed with an absurd amount
made `ferry ceremony accept` panic instead of refusing it.

## Following the documents

Someone who had not seen the code followed the README, the three guides and [membership.md](../../docs/operating/membership.md) word for word, on a clean
checkout of commit 61c01e9. The browser's part was done in Chromium, all of it at 1,280 pixels wide and its first five steps at 390.
Every command in the README and the guides did what they said. What went wrong was mostly in changing the members:

| found | now |
| --- | --- |
| Once a founding operator had moved, rotated or left, `ferry status` failed for good on its old URL | It lists the operators that serve now |
| A member's `ferry doctor` warned for good of those URLs, and of a replaced sequencer's | It calls the peers that the node calls |
| It told a waiting sequencer to stop whatever held its own port, and a waiting operator that it wasn't running | It finds both, and the operator serves `/health` while it waits |
| It told an operator that was gone to keep running until it was gone | It says to take the coins and stop |
| membership.md left out steps: the passphrase, the genesis, what to edit, the fee on top of the bond, and how to move | It has them, and the guide to running a node plays every change |
| With jq 1.6, the guide's wait for Prometheus ended before Prometheus was up | It waits for a value |
| Two guides said that crossings are kept for 12 days, and one didn't say where **Settings** is | Two days, and it says |
| Each change of operators raises `watcher_behind` for a moment | Unchanged; the runbook says so |

The guide to running a node was then followed again at commit ca84a88, and `scripts/follow-guide` repeats it in every `scripts/test`.
Skipped: `scripts/test` as a whole, installing the systemd units, Grafana, `age -d`, typing a passphrase on a terminal,
`ferry sequencer retract` and **Pay it from the vault**.
