# Quotes that warn

## The problem

With every operator stopped, an independent review was quoted `operators_paying: true` and 2 blocks for over 60 blocks. The flag came from the lanes' pace, in which an idle lane keeps up, so a quiet
bridge never looked silent. It was told the same after a deep reorg had stopped Quay for good. And after a long outage, 7 of 176 withdrawals could be reclaimed within seconds, because they were dated by a
Keelchain height that Quay was about to race past.

## What was chosen

**Count the blocks that work has stood still.** One row counts those that withdrawals have waited since a Payout was mined, and likewise for deposits and Sweeps. At 4 the quote warns. Changing the pace itself was turned down,
since it decides which withdrawals Quay takes, and is right for that. Heartbeats from operators would find an idle bridge's failure too, but an operator that answers need not pay, and Quay would never be at rest.

**Judge a stop by the usual gap between blocks.** A relay has no Keelchain node, and no setting gives the block time, so Quay keeps the mean of its last 32 gaps. Eight times that happens by chance once in 3,000 blocks (derived),
and takes 80 minutes to show. So the quote also gives Quay's height, which a wallet can compare with its own node's at once.

**Let the facts say how far Keelchain has got.** A leader that is ahead of Quay names its own height less one, and a voter accepts any height that it has seen. The other way was for leaders to hold withdrawals back while
catching up, which leaves requests unanswered. A cheating leader can leave the height out, but can't lower one that an honest leader has given.

## While nobody sees Keelchain

The [independent check](../docs/internals/independent-check.md) cut every sequencer off from Keelchain for 8 blocks. No leader could name a newer height, so 41 timeouts started up to 9 blocks early (measured).

| option | why not (reasoned) |
| --- | --- |
| Start at the first tip that Quay learns after the request | A view catches up a few blocks at a time, so that tip is stale too. |
| The same, with leaders naming their Keelchain node's height | A cheat leaves it out, and a node that is syncing doesn't know it. |
| Voters refuse facts that name too low a height | Four sequencers that are ahead of the other eight would halt Quay. |
| Don't count blocks that Quay learns in a burst | Blocks that were mined after the request would not count either. |

**Chosen: go by the blocks' timestamps.** The facts carry the tip's, and voters check it like the rest, so neither a leader nor the speed of a view has a say. A withdrawal stays in `undated` until Quay sees a block
that is no older than its request, and until then its height follows Quay's tip. Usually that is the very next block, and nothing moves. It costs one small row for each withdrawal, for one block.

A miner that backdates its block puts timeouts off by that block. If Quay's clock is ahead of Keelchain's they are put off by the difference, and never by more than 1,008 blocks, so that no clock can shut the timeout path.
A miner that dates a block ahead during an outage can start a timeout early by as much, which Bitcoin limits to 2 hours. An early timeout costs a Void's fee, and no user's coins.

## What operators can pay

With 4,000 coins among the operators, 5,000 were quoted 1 block and took 18 ([W4](bugs/W4-quotes-ignore-operators-coins.md)).

| where the coins' figure could come from | why, or why not (reasoned) |
| --- | --- |
| The quoting node scans Keelchain for operators' wallets | It needs nobody's word, but a relay has no Keelchain node. And a cheat can hold coins and not pay, so it proves little. |
| The quoting node asks each operator | Forty calls for each quote, or a cache in every node, and two nodes would disagree. |
| Sequencers put the balances in the facts | Every voter must then follow 40 wallets, and a disagreement would halt Quay over a hint. |
| **Each operator reports to Quay** | Chosen. A lie moves no coin. |

A report has the operator's float, the blocks in which it expects its Takes, and how long a new Payout takes to be repaid. It is sent when the float moves by over 0.1 coin or a Take is due or made. So only an operator that paid or was repaid in a block reports in it: at most 40 small requests beside the peak's 3,500 (derived), and none on an idle bridge. It is a member's duty, and so causes no commitment on Keelchain.

**A sum of the floats is not enough.** Four operators with 990 coins each can pay 12 parts of 250, not 15, since one operator must afford a whole part. Each then gets back one lot of 500, and is left with a credit of 250 that buys nothing. So the forecast plays each operator's wallet, and takes lots from the real vault.
The forecast is no rule of Quay's, so it can be improved with no new version.

These are from a devnet of four operators with 1,000 coins each, in one run on a very busy machine. The last three were asked for while the 3,000 were still being repaid.

| coins | quoted, in blocks | real |
| ---: | --- | --- |
| 0.001 | 1 | 2 |
| 1, and 250 | 1 | 1 |
| 1,000 | 1 | 1 for one part, and 2 for three |
| 20,000, on another devnet | 3,000 coins in 1, and the rest in 127 | 3,000 in 2 or 3, and the rest in 132 |
| 3,000 | 2,750 coins in 1, and the rest in 15 | 2,750 in 1, and the rest in 17 |
| 0.001 | 3 | 2 |
| 250 | 9 | 7 |
| 1,000 | 5 | 3 to 5 |

With the machine at its busiest, 5,000 coins were quoted 1 and 15 blocks and took 3 and 42. We take that for the starved nodes, since the first parts were late too. On a quieter machine, 3,000 of them took 1 block and the rest 15 to 17.
The second quote for 0.001 counted the blocks since the last Payout as a stall. It no longer does when no operator can afford anything that waits.

The large ones of those now go with no deadline, and so are quoted a block more. In memory, quotes for 0.001 to 20,000 coins come within a block or a quarter, also at each stage of an earlier repayment: `cargo nextest run -p operator floats::`.

**What it leaves out.** Later withdrawals go ahead of parts that are late, so on a bridge that stays overloaded the rest takes longer than it was told. While a signer is suspended, repayment is taken to need the whole timelock, though the signer may be back in a block. And one operator that reports coins that it lacks brings the old optimism back.

## A deadline only where the coins are

A true quote didn't stop Quay from confirming a deadline that the coins couldn't meet ([K15](bugs/K15-admission-by-past-pace.md)).

| option | why, or why not (reasoned) |
| --- | --- |
| Take the withdrawal, and drop its deadline | Its owner signed for one, and promise 3 is about every confirmed `withdraw`. |
| Refuse by the forecast | It plays the whole vault for each request, and would become a rule that no release could improve. |
| Count only proven coins | A cheat can prove coins and not pay, so it is no safer, and every voter would follow 40 wallets. |
| **Refuse by one row, of each operator's reported coins and of what waits** | Chosen. It costs a sort of 40 numbers a request, and wallets read it with a proof. |

An operator counts for its float, and for the Takes that can fund a Payout within 6 blocks. The other 6 are for a reorg, as in the lanes' limit. Its Payouts that were mined after its report are taken off.
So are its offers for batches with no deadline. Those count against their own offerer alone, or a cheat's empty offers could use up the honest operators' room.

**The wrong guess: that what waits can be taken from the wallets like water.** The first rule did that, and then asked whether a wallet had enough left. In memory, with four operators of 1,100 coins and sizes from 1 to 250, a withdrawal that it had admitted waited 36 blocks.
Quay doesn't choose who pays what, and a small Payout can leave every wallet just short of a large part. So the rule now takes the worst case: a withdrawal is admitted only if no way of spending what is owed leaves too few wallets that can afford its parts.

**That guarded a withdrawal only against older ones.** The test passed, and failed again once batches could grow: 250 coins waited 54 blocks. Small withdrawals that were admitted after them were paid first, and left each wallet just short.
So a smaller one must now also leave a wallet that can afford the largest that waits. The runs below are from before that.

**Lies.** An operator that reports nothing takes away only its own share, and if nobody who is present has reported there is no limit. One that reports too much brings back the limits by pace, which stay for that reason.
If every operator reports nothing, users get no deadline, and [the other request](partial-payouts.md#a-request-with-no-deadline) still leads to the timeout path.

**On real processes**, one run each on a machine with a load average over 100. None was late, and none was overtaken.

| scenario | seed | accepted with a deadline | by pace alone, [as it was](deadlines-first.md#on-real-processes) | longest wait |
| --- | ---: | ---: | ---: | ---: |
| `overtaken` | 1 | 687 of 743, or 92% | 700 | 8 |
| `overtaken` | 2 | 703 of 799, or 88% | 717 | 10 |
| `overtaken` | 3 | 699 of 823, or 84.9% | 708 | 8 |
| `outflow-all-up` | 1 | All 2,396 | | 2 |
| `outflow-one-away` | 1 | All 4,940 | | 2 |

The aim was 85%, so the third seed missed it by one withdrawal. It asks for 7.5 a block, and the coins pay 6.3, since each goes round in 14 blocks and a wallet's last 249 pay no part. Counting Takes a block or two further ahead would admit a few more, but a wait of 8 leaves none to spare for a reorg.
With `--reporting` the simulation plays this rule, and where nobody cheats and nothing fails it excuses no late withdrawal, however poor the operators. That found [MY1](bugs/MY1-a-mined-part-leaves-its-coins-promised.md) and [MY2](bugs/MY2-two-withdrawals-get-the-last-coins.md), so Quay now [keeps promised coins](promised-coins.md).

**What it costs.** A withdrawal that would take 7 to 12 blocks gets no deadline, though it would keep one if no reorg came. A wallet service's payout of more than all operators hold stays pending, unless its order has `no_deadline`.

## Limits

Quotes [now warn](bugs/K42-quotes-warn-wrongly.md) while every operator is suspended. If one answers and doesn't pay, the first user still gets no warning, and the first after it mends gets a false one. One cheat that pays a batch every third block hides the first flag, until the pace shows it.
