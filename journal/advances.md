# Advances

## The problem

A deposit took 7 blocks, 70 minutes, to become spendable: one to be mined, and six for its Sweep to be buried. Promise 1 forbids minting sooner.

## Options

| | wait, blocks | who can lose | verdict |
| --- | ---: | --- | --- |
| Mint at fewer confirmations, and share out any loss, as THORChain does | 1 to 7 | everyone | Breaks promise 1. |
| Sweep from the mempool | 6 | nobody | Facts would differ between voters, and one replaced deposit would void a pool of 500. |
| Operators advance, as a duty | 1 to 6 | operators | A loss would weaken the one honest operator that promise 3 counts on. |
| **A lender buys the pending mint**, as Across's relayers do | 1 to 6 | the lender | Chosen. Existing coins move, and the bridge depends on no lender. |

## The limits

A miner withholds a block, deposits, takes the advance and races. With a tenth of the hash rate that pays above 4.3, 22, 83, 284 and 1,004 block rewards at 1 to 5
confirmations (modelled). At a reward of 3.125 coins, the default limits of 10, 30, 90, 270 and 810 are under each. The peak brings 616 coins a block, so no safe rule gives every deposit one block.

| policy (modelled) | mean wait at the peak | at a tenth of it | most lost in a reorg of 1, 3, 5 |
| --- | ---: | ---: | --- |
| No advances | 7 | 7 | 0 |
| **10, 30, 90, 270, 810, smallest first** | 2.7 | 1.4 | 10, 130, 1,210 |
| 120 at once, the rest at 6 | 2.3 | 1.0 | 120, 360, 600 |
| Everything at once | 1.0 | 1.0 | all of it |

## Where building it changed the design

All of these are reasoned, and each has a test.

- **The limit is in the request.** At first each lender was to count its rivals' advances in its own copy of Quay. Two that decide at once, on different deposits, would each fill the limit.
  So Quay keeps a total for each Keelchain block, and refuses an offer that would take it past the limit that the offer states. A counter that orders all offers would need no totals, but allows one offer a round trip.
- **An offer names its Sweep and that Sweep's fee.** The lender then pays only on the Sweep that its own node has seen. And the audit, which has no plans, can check the depositor's share to the unit once that Sweep is buried.
- **The deposit's own address must need today's keys.** The design asked that of its plan. But one new address in a pool satisfies that, while cheats can still spend the old one beside it.
- **A deposit counts as at most one block deeper than its Sweep.** Our first lender went by the deposit's depth alone, and had no limit at 6, since no reorg can take the deposit then. But a Refund
  can, if its Sweep is never mined, and with the veto on one operator can refuse to sign another. A Sweep that is stuck now risks only the first limit.
- **A loss is kept in Quay's state**, in one row for each lender. A deposit's row is forgotten after two days, and a lender on an empty disk would then have started again by itself.
- **A new account can turn `fast` on for nothing.** Changing it was to cost a nonce, and so a fee, but a first depositor has no coins. A replay can undo nothing until the account has paid to turn it off.
- **A deposit keeps its place while its Sweep is being signed.** A block has several Sweeps, and the first to be ready would otherwise spend the limit on larger deposits.
- **The lender bumps nothing.** It was to bump a late Sweep through its anchor, but a Sweep has none, [so that nobody can pin it](nothing-to-pin.md). Quay already orders a dearer Sweep after two blocks, and the lender pays the difference.
- **It keeps no view of Keelchain.** Two calls to its own node answer what it needs: is Quay's tip on my chain, and what spends this deposit?

## The audit

Whether an offer is accepted depends on plans, which the audit's books don't have, and lenders write no record. Inferring outcomes from deposits' rows fails when nobody read the row,
or when one lender offered twice. So the harness fetches the proven outcome of every offer in a block. The audit then checks that each accepted one could have been, and works out the amounts itself.

## Results

Each is one measured run on AMD EPYC machines, with `ferry bench scenarios/NAME.toml --seed N`. All six passed, with no broken promise and no loss. The build had
[next-block payouts](next-block.md), but not yet the archive or the later changes for overload. `quiet-hour` ran on one machine. `fast-peak` ran on two of 8 cores, one of them with 36 operators and the watchers.

| | `quiet-hour`, seeds 1, 2, 3 | limit | `fast-peak`, seeds 1, 2, 3 | limit |
| --- | --- | ---: | --- | ---: |
| Mean wait until spendable, blocks | **1.39, 1.40, 1.41** | 1.6 | **2.97, 2.83, 2.98** | 3.2 |
| The slowest 1% | 3, 3, 3 | | 6, 5, 6 | 7 |
| The slowest 1% of mints | 7, 7, 7 | 7 | 8, 8, 8 | 9 |
| Modelled mean | 1.4 | | 2.7 | |

The peak is slower than the model, which gave signing no time. With 2-second blocks some Sweeps miss the next block, and their deposits' advances wait with them. Seed 1 gave 2.82 on an earlier build,
whose lenders didn't wait for a late Sweep. There a lender took about 0.07 of a core and 490 MiB.

`scenarios/advance-reorgs.toml` double-spends every deposit in reorgs of 1 to 5 blocks, with deposits large enough for every limit to bind. The limits allow a loss of 1,790 coins in all.
Lenders lost 1,587 on seed 1 (with that earlier build) and 1,325 on seed 2. The audit was clean, and no block's loss was over its limit.

The simulation with `--lending` passed seeds 0..600, plain, `--shifting` and `--replacing`, and 0..60 with `--production`, also on the earlier build. A lender stopped in about a tenth of them.
None reached the Refund of an advanced deposit, so only tests by hand cover that.
