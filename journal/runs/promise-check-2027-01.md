# The check of the promises, January 2027

A reviewer who wrote none of the code ran *the outside checker*: clients, a fault injector and a checker that share no code with the project. Every node was a process of its own, in a bridge that the ceremony had founded.
The checker recorded each call and answer of 130 wallets, and judged them against Keelchain's raw blocks and a list of 71 promises, drawn from the documents of `776e2693`. It isn't in this repository.

**No run lost a user's coin, or gave a wrong balance, outcome or history.** Ten rows are broken: P2, P3, P9, P18, P38, P40, P44, P62, P63 and P68. Five were not checked. Three bugs are new, and open, of which a review also found the last:
[N32](../bugs/N32-old-backup-stays-in-quarantine.md), [N33](../bugs/N33-no-alarm-after-a-fast-start.md) and [N68](../bugs/N68-outage-vetoes-honest-claims.md). Fixes were landing throughout, so **no run was of the final commit**.

## The seeded runs

Each had 4 or 5 operators, two indexers with webhooks, a relay, two watchers and a lender. Clients made 2 deposits, 4 withdrawals and 15 transfers a second, and Keelchain a block every 2 seconds.
The faults were kills, pauses, cuts, loss of power, disks that were empty, old, full or damaged, stepped clocks, and reorgs of up to 5 blocks with double-spent deposits. No member cheated.
The machine's 32 cores were shared, at a load average of 30 to 200, and no failure is put down to that.

| seed | commit | sequencers | minutes | also | what failed |
| --- | --- | ---: | ---: | --- | --- |
| 101 | `776e2693`, before the fixes | 7 | 11 | Dear blocks, new members, the Escape | Three quotes, and a `replaced` alarm. Neither is a bug: see below. |
| 102 | `f6a656f4` | 7 | 8 | Half-restored indexers, a lasting gap | A sequencer with a damaged store exited (PF10, fixed later). The CSV's new escaping. |
| 103 | `d34de654` | 7 | 28 | A halt, an upgrade, every operator's disk lost | **N32**, after 5 of 23 episodes. **N33**, once. |
| 104 | `d34de654` | 12 | 15 | Turns of 30 s, one operator left alone, new members, dear blocks, the Escape | One quote, and the checker's count of a Redeem. |
| 105 | `d34de654` | 7 | 9 | The veto at 2 | An operator that was cut off while the sequencers dropped blocks stayed stopped through two restarts, as in N68. **Stopped early to free the machine, so its record was never judged.** |
| 106 | `cb8b7241` | 7 | 9 | The veto at 2, wrong clocks at the start, Keelchain out of sight | **N68**: two operators stopped, and six honest claims were vetoed. The checker reported the lost stakes but didn't fail them; they were traced by hand. **PF12**, in 68 quotes. |
| 107 | `5d3e5710` | 4 | 5 | Blackouts, lost disks, indexers | Nothing. |

Each judged record was then spoilt in 18 ways, and the checker caught all but one: a row left out of a CSV in seed 102, while that check was failing already over the new escaping.

### Failures that were the checker's

- **Quotes.** The checker wants a withdrawal's fee to be near its quote. Each that wasn't was asked for as the fee rate changed tenfold, or of a node that lagged behind that change. The check is unchanged, and these still fail it.
- **`replaced`.** The injector restarted a sequencer that had lost its seat, so the alarm was true. It now kills the seat's holder.
- **The CSV.** [S11](../bugs/S11-csv-formulas-and-fees.md) escapes each piece of a memo. The checker now demands exactly that, and seed 102's record passes.
- **The Redeem.** The checker took a lot out of the vault as soon as its spend was mined, and so found the supply 0.7 coins too high at one height. A Redeem spends its receipts too, and their credit goes once it is buried.
  The checker now counts a Redeem from then, as it does an Escape, and a Take as before. Seed 104's record then passes. Judged by the tip, Quay does owe that credit for five blocks after the lot has gone.

## The aimed experiments

Most replay the case that first showed a bug. They ran at `d34de654` unless it says otherwise.

| result | experiments |
| --- | --- |
| Held | All sequencers' disks lost, or old (PF1, PF4). Two of four lost (PF2) and a stale source (PF6), both again at `cb8b7241`. An index's backup, gap and flipped bit (PF3, PF5, PF7). A lost checkpoint (PF10). Founding with the veto on (PF11) and off. |
| Held | An indexer's lost folder (S3). A forged network file (S4). Huge calls through a relay (S2). A late Keelchain node (S9). An exchange's webhooks and CSV on both databases (S11). An ejected operator's `drain` (W4). A reorg of 8. Wallets killed 169 times in 120 payments. |
| Held, at `cb8b7241` | Floods of snapshots and of streams at one operator (S1). A silent PostgreSQL (S8). |
| Held, and new | TLS. A proxy that flips bits in the wallet's answers. A devnet with `--keep` and without. One false claim. |
| Held, and new, at `cb8b7241` | A lone operator with 5,000 coins paid out 12,000 through two losses of power and two reorgs, and was repaid by 90 Redeems. With lots of 500 coins, at `d34de654`, it needed none. |
| **Broken** | An operator's migration fee is never refunded ([PF9](../bugs/PF9-migration-fee-never-refunded.md)). |
| **Broken**, at `f6a656f4` | Both operators were cut off while the sequencers dropped blocks, and then paid nothing ([H3](../bugs/H3-operator-away.md)). The rerun was stopped early. |
| **Broken** | Both were *down* for as long. They paid in time and a deposit was minted, but both stayed in quarantine. The experiment's last step left out the restart that consent needs, so it shows nothing about consent. |
| **Broken** | `doctor` passes an expired certificate and a relay that can't start ([S7](../bugs/S7-all-is-well.md)), and fails a sound configuration ([S13](../bugs/S13-deployments.md)). It was stopped before its later steps. |
| **Broken**, and held at `5d3e5710` | A founder's bad card passed the ceremony (S14). |

Some new experiments failed at first by their own mistakes. The proxy didn't speak HTTP/2. The false claim's script expected the wrong name for its state.
The lone operator was asked for 40,000 coins faster than Takes could return its capital, and paid 27,250 before the fixes and 24,250 after. Two experiments with PostgreSQL were stopped early, and run again.
Two more floods of streams, at sequencers and at one of four operators, were not run.

## Each promise

Counts are of seeds 103 and 104. *Held* means under crash faults, with no cheat unless it says so. The [known issues](../../README.md#known-issues) break some rows in ways that this check doesn't reach.

| | promise | verdict | evidence |
| --- | --- | --- | --- |
| P1 | The supply is within the buried vault | held | 4,683 mints, 2,303 samples; but see the Redeem, above |
| P2 | A deposit is minted once or refunded | **broken** | PF9. It held for users: 4,683 minted, 310 refunded |
| P3 | A withdrawal is paid in 2 hours or reclaimed | **broken** | H3 breaks the 2 hours. None of 9,283 was lost or paid twice, and none of 8,033 was late with a quorum and an operator. Reorgs left 46 more no block in time, which the README allows |
| P4 | Only payouts are repaid | held | 766 Takes and Redeems |
| P5 | Confirmed blocks stay; clients see their own requests | held | 45,834 requests, 331,695 headers; PF2's case |
| P6 | Signing keeps up with 40 operators | not checked | |
| P7 | Challenges land in a storm of claims | not checked | |
| P8 | A reorg at a handoff mints nothing wrongly | held | 26 reorgs, 163 double-spent deposits |
| P9 | Every node mends unaided | **broken** | N32, N68, H3, and operators that were all down |
| P10 | A node catches up before it answers | held | 94,047 answers after restarts; no equivocation; PF4's and PF6's cases |
| P11 | Saved data is never lost | held | 4,680 closing balances; the cases of PF1 to PF5 |
| P12 | A request lands once | held | 44,927 nonces, 10,993 repeats |
| P13 | Refusals cost only their fee; forgeries never land | held | 616 refusals, 98 forgeries |
| P14 | `min_height` is kept | held | 78,634 reads |
| P15 | A balance is exact | held | 51,801 reads; proofs were not verified |
| P16 | Blocks come in 20 s, answers in 30 | held | 45,834 requests |
| P17 | Blocks' sizes and times | held | 35,236 blocks |
| P18 | A stepped clock stalls nothing, and raises an alarm | **broken** | N33, in 1 of 7 steps; nothing stalled |
| P19 | A censor only delays | not checked | |
| P20 | Overload sheds only what it may | not checked | |
| P21 | Memos are kept and paid for | held | 35,030 transfers, 147 bad ones |
| P22 | No caller crashes or stalls a node | held | The floods of S1 and S2; no other hostile input |
| P23 | No invariant breaks | held | 48,338 readings of `/health` |
| P24 | A mint's owner and amount | held | 4,683 mints |
| P25 | No fee comes from the vault | held | 958 Sweeps |
| P26 | Deposits go on while signers are away | held | 4,944 deposits |
| P27 | A Refund needs only Keelchain | held | 295 runs of `refund` |
| P28 | Final states are buried, and stay | held | 14,276 sightings |
| P29 | An advance is final | held | 935 advances |
| P30 | Lenders' limits, and the stop at a loss | held | 457 blocks; one lender |
| P31 | A withdrawal's amount, parts and fee | held | 9,281 requests |
| P32 | Only full lanes turn a withdrawal away | not checked | |
| P33 | A reclaim comes after 18 blocks | held | 497 reclaimed |
| P34 | The Escape | held | 7 transactions |
| P35 | A Payout outlives its operator | held | As P3, through kills |
| P36 | The usual waits | held | Medians of 7 blocks and 1; 2 in seed 104, with its long outages |
| P37 | A false claim takes nothing | held | One claim, which was challenged, and its operator ejected |
| P38 | An honest operator keeps its standing | **broken** | N68 costs stakes. With the veto off it held for 11 operators |
| P39 | Credit is exact | held | 11 operators, to the unit |
| P40 | The veto | **broken** | N68. No captured Quay was played |
| P41 | Harm beyond the first trust row is bounded | held | Only a reorg of 8 was tried |
| P42 | Operators join and leave | held | One join, one departure; no rotation |
| P43 | A sequencer is replaced | held | Once, with a loss of power |
| P44 | A key and a configuration suffice; an old disk does no harm | **broken** | N32. Empty disks and 21 SIGTERMs held |
| P45 | Sequencers with no disks don't start afresh | held | PF1's case |
| P46 | An operator that was away is vouched for | held | Whenever another remembered its landmark; else see N32 |
| P47 | Full and damaged disks | held | 14 damaged files, 10 full disks; PF7's and PF10's cases |
| P48 | Books, and the console's token | held | 11 operators, 2 lenders |
| P49 | A rolling upgrade | held | One |
| P50 | A node that is left behind | held | 4 nodes; versions of files were not tried |
| P51 | No transfer to a key of small order | held | 108 attempts |
| P52 | Finished crossings are kept | held | 8,483 lists; PF5's case |
| P53 | History is whole | held | 28,550 pages |
| P54 | Cursors are alike everywhere | held | 52,106 items |
| P55 | The CSV | held | 5,975 exports |
| P56 | Search and totals | held | 800 searches |
| P57 | Webhooks | held | 90,529 deliveries |
| P58 | Replays need a signature | held | 2 of each kind |
| P59 | Indexers declare and mend gaps | held | One lasting gap; S3's case on both databases |
| P60 | A relay that is cut off says so | held | One long cut; PF6's case; no fork was tried |
| P61 | Streams reach the newest state | held | 1,921 balances |
| P62 | Quotes | **broken** | [PF12](../bugs/PF12-quotes-and-fast-clocks.md), in seed 106. Here 8,830 of 8,831 quotes were near their fee |
| P63 | `/health`, `status` and `doctor` | **broken** | S7 and N33. No false accusation in 48,338 readings |
| P64 | Statuses and errors | held | No unlisted status; schemas were not checked |
| P65 | Clients accept no lie | held | The command line only, through 64 altered answers; not the TypeScript client or the web app |
| P66 | An interrupted payment is made once | held | `send` and `withdraw` only |
| P67 | Twelve words restore a wallet | held | For every refund; encryption was not checked |
| P68 | The ceremony, and the guides' commands | **broken** | S13. Every founding gave one genesis, and a rerun paid once |
| P69 | TLS | held | One relay, from two addresses |
| P70 | The devnet | held | Two restarts with `--keep`, one without |
| P71 | Keelchain keeps what it showed | held | 3 kills and losses of power |
