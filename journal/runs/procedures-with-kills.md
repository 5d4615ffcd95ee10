# The procedures, with every node killed between the steps

An independent test ran the guides' procedures at a9c05e2b, on the unchanged programs.

Each bridge was founded by the ceremony, with 4 sequencers, 2 or 3 operators, a lender, a watcher and one or two indexers. Timeouts were shortened, and Keelchain made a block about every 0.4 s. Deposits and withdrawals were open as a procedure began, except at the fork.
Between each two steps every running node got SIGKILL, Keelchain's included, and started again. That loses no written data, so it is not a power cut.

*Whole* means that the payer's and the payee's balances were exact, and each withdrawal was paid once or returned. Each deposit was minted once, or still its owner's. A new deposit and withdrawal then crossed, every node was healthy, and `status --vault` passed.

| Procedure | Runs | Result |
| --- | --- | --- |
| After a deep reorg, of 17 blocks | 1 | Whole, unaided |
| After a fork, with two sequencers replaced | 1 | Whole. The second replacement is refused until lots have migrated, which the steps don't say. |
| Refounding with a rescuer | 1 | Whole, with `move` killed too |
| Refounding without the seal | 1 | The same |
| Upgrade from rules 3 | 1 | Whole, with one root everywhere |
| Upgrade from rules 2 | 2 | Whole. After the kill that follows step 1, no node gives the state. The guide's way to begin again worked. |
| Rebuilding a sequencer from an operator, after all four lost their disks | 2 | Whole, once on an upgraded bridge |
| An index from a backup, from an empty database and from an empty disk | 3 | Each account's export was the same as a second indexer's. After either upgrade an empty one needs `trusted_indexers`, and says so. |

A deposit that Keelchain lost from its mempool at a kill needed `ferry wallet bump`.

## Other runs, with fewer kills

These ended well too:

- The upgrade from rules 3 with each conversion killed up to 12 times, and with absent nodes brought in by `--from`. Once the veto was at 2.
- Both upgrades in a row, with a candidate and two of its three votes carried across the second.
- A replacement, a rotation, the upgrade, a rebuild and a refounding, all on one bridge.
- A deep reorg that reached back past the upgrade from rules 3, with the mempool lost, and another during its halt.
- Two refoundings in a row with no Sweep between them, and the upgrade of a bridge that b1c5baa3 had refounded.
- Policies, a hot key's spending, and the keys of `send --id` and `withdraw --id`, across a refounding.
- A PostgreSQL index, and an indexer's webhooks, through the upgrade, a backup from before it, and a rebuild.
- `ferry devnet upgrade` from each release, also when killed and run again.
- A false `quay_untrusted` that b1c5baa3 had saved. It stayed after the upgrade, as the changelog says, and consent cleared it.
- About 140 forecasts of a refounding, from states taken under load, through a rotation, an exit, absent operators and shallow reorgs. None had a shortfall, or over 0.0001 coin owed to nobody. Only their totals were checked.

## What failed

Balances survive a refounding, but what businesses build on them does not.

| | |
| --- | --- |
| TI1 | After a fork, a refounding charges the other side's withdrawal and forgets its key, so it is paid again. |
| TI2 | After a refounding, the payouts that b1c5baa3 made are paid again. |
| TI3 | The wallet service's feed starts again at 1, and never shows a deposit that the refounding minted. |
| TI4 | `ceremony state --config` erases the log of an operator whose checkpoint is damaged. |
| TI5 | After a refounding, a saved cursor hides new payments, and webhooks' ids repeat. |
| TI6 | A raised `fee_rate` is paid out of operators' bonds. |
| TI7 | An old deed restores no member, `doctor` passes another bridge's folder, `accept` publishes an indexer's login, and a byte-order mark joins a passphrase. |

## Not explained

Quay stalled three times while sequencers were paused and resumed every few seconds. Twice, a sequencer's process had vanished with nothing in its log, and those two unconnected bridges stalled in the same second. So the cause was probably outside them. The third left no logs. Another 180 such pauses gave no stall.

## Not run

Twelve sequencers, real power cuts, systemd, TLS, a refounding after a deep reorg, and `--abandon`.
