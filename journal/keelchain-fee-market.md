# A fee market that can hurt the bridge

## The problem

The bridge's safety comes down to getting a Challenge mined in time. A simulated chain fails that test quietly if it is
too kind: the fault scenarios pass, and prove nothing. So each choice below asks which way its error leans.

## Which of Core's mempools

| option | for | against |
| --- | --- | --- |
| First come, first served, with a fee floor | trivial | nothing can be pinned |
| Cluster linearisation and fee-rate diagrams, as in the newest Core | exact | an optimiser of our own with no node to check it against; assumes clusters of 64, which a reorg can break |
| **Core's limits, with mining by ancestors** | one short algorithm, for any shape | slightly worse blocks; replacement is a near match, not the same |

One ranking serves three uses: blocks take its front, an overflow evicts its back, and the estimate reads its middle.
A replacement must pay for all that it removes, which is the rule that pins. It must also rank above each of them, which
stands in for the diagram. `tests/ledger/fees.rs` has a pin by size, by a full cluster and by 101 rivals. In the first, a
transaction that offers 20 times the going rate is refused for 20 blocks, and the pin is never mined. With the rule on
absolute fees switched off, four tests fail.

## Strangers

A flood of ordinary payments would cost what a full block does: about 0.45 s of CPU and 13 MiB a block (measured), before
signing them, and 10 ms more for each full follower. That would be charged to a machine that is measuring the bridge.
So strangers send about 100 signed transactions a block, padded to 10,000 vbytes.

Large transactions alone are too kind. They leave up to 10,000 vbytes free at the end of a "full" block, room for 70
Challenges at any fee. So each batch also has one transaction of half the size, one of a quarter, and so on down to 111
vbytes, at the strangers' lowest rate. Whatever gap is left, they close it. Without them, the test's transaction at the
normal rate is mined in spite of a tenfold flood; with them it still waits after 30 blocks.

What this still flatters: followers parse padding much faster than payments.

## The estimate

Core learns from how long past transactions waited, so it follows a jump only after blocks have shown it. Scenarios
raise fees tenfold from one block to the next, and assume that users pay the going rate. Keelchain reads the queue
instead. If three quarters of a block is waiting, the estimate outbids the middle of the next block; otherwise it is the
normal rate. The last place in the block would be cheaper, but the bridge's own transactions arrive after the estimate
is made and push that place out. In the test a payment at the estimate is mined next in each of 30 flooded blocks, at 100 to 111
units against a normal 10.

This one leans the kind way, and the docs say so: on a real node the bridge would have to raise fees by itself.

## A floor that nobody paid

An independent review showed that the one ranking was not in order. Once a child has paid for a parent of 100,000 vbytes, a second child ranks next, alone, at 1,500 times
the rate. Evicting it set the floor there, and parents whose children were then replaced kept the mempool over half full, so the floor never fell. For 112 coins it stood at
361,524 units a vbyte with every block empty. The estimate read the same ranking.

| option | |
| --- | --- |
| Merge a cluster's packages into chunks, as Core does | Exact, but it is the optimiser that we chose not to write. |
| **Count each package at the least rate of those ahead of it** | One line, and blocks don't change. The same flood sets a floor of 236. |
| Let the floor decay with time, as Core's does | Keelchain has no clock of its own, and no invariant would follow. |
| **After each block, lower it to what half of a full mempool pays** | Then a floor is always paid for, which a fuzzer can check. |

The second choice leans the kind way: as we remember it, Core's floor takes hours to halve. So the old rules stay, as `floor = "hostile"`, and the bridge's tests of theft run under both.

## What a reorg gives back

Core applies its limits to returning transactions, and may drop some. Here they skip the relay rules, because a scenario
names what is lost and the audit counts on the rest coming back. A Sweep and its 250 deposits would otherwise be one
cluster of four times the limit. Rules of consensus still hold: a child whose timelock has started again is dropped.
