# The simulation at production's timing

## The problem

Independent reviews robbed the vault and halted Quay after 62,000 simulated runs had passed. Four of their findings needed ten-minute blocks or 30-second turns, and
others a mempool that stays full. The simulation had 8 ticks to a block, turns of a second at most, the tests' timeouts, and strangers who gave up after 3 blocks.

A run at production's timing has about 500 Keelchain blocks of 2,400 ticks. At 260 µs a tick that is five minutes a seed, and 10,000 seeds would take 870 core-hours.

## Options

| | cost of a seed | why not |
| --- | ---: | --- |
| Production's timeouts, still with 8 ticks a block | about 1 s (derived) | A plan could not lapse twice in a block, nor a turn outlast a deadline. Those were the findings. |
| Every node acts in every tick | 300 s (derived) | Too slow to run on each change. |
| Each node says when it next needs to act | | The nodes' code would need a second account of its own timers, and the simulation would believe it. |
| **Nodes act often after news, and less often as it ages** | 4 to 7 s | Chosen |

News is a Keelchain block, a fault, a user's act, an honest node's request, or a Quay block that did something. For 2 seconds after it every node acts in every tick. Then the
gaps grow fourfold, up to an eighth of a block, which is as often as nodes act with the tests' timing. Quay makes an empty block in every tick between, and the ledger executes each. If one
would change a row, as when a plan lapses, time stops there and the nodes act. What cheats keep sending is not news, or one cheat would cost 2,400 ticks a block.

A block of the tests' length is over before the first gap, so one loop serves both timings. We checked that 40 old seeds gave the same counts as before, path for path.

What it can't show: a node's reaction to another's *transaction*, which makes no news, may come up to 75 s late. That errs against the honest nodes.

## What it found

Of the first 1,360 seeds, two failed.

**Seed 873: an honest operator's float was locked up.** A Veto spends a claim's gate and leaves its ticket. Watchers looked only at tickets, so the claim stayed open to them for 432 blocks.
The operator made up for that by looking for the gate's spend in its view, which holds 288. In the 144 blocks between, it signed coin after coin into children of a Challenge that could never be mined,
until it had none to pay a withdrawal with. With the tests' timeouts the gap opens 48 blocks after the claim, and few runs lasted so long. The cure is in the watcher: a claim is closed when either input of its
Challenge is spent.

**That cure robbed the vault.** A mined Challenge spends both inputs, so the watcher now saw its block twice in one round. It had always taken a second sight of the same block to mean "buried", because it looked again only after
six blocks. So a reorg could remove a Challenge that was never sent again. The 4,800 further seeds at production's timing all passed. With the tests' timing, 11 of 10,000 failed, 6 of them by theft. We had thought
of production's timing as the harder test. It is only a different one, and both are needed after every change. The watcher now counts the blocks.

**Seed 1299: a wrong check.** A user's payment waited 195 blocks under a full mempool. Meanwhile all four sequencers were replaced and two operators rotated, so nobody was left who could sweep its address. It was
refunded, as promised. The check that a deposit is swept "with nothing amiss" now leaves out a payment that was still unmined when its address lost its seal.

## Cheats that keep a Challenge out

[An independent check](changed-tests.md#planted-bugs) planted the reviews' thefts, and these seeds missed them. The timing was right, but no cheat ever stood in a Challenge's way.
So four cheats were added, drawn only here and from dice of their own. [The last section](#the-four-thieves) lists them.

| choice | why |
| --- | --- |
| The parked Release's child pays the stake and 0.03 coin, and the miner is paid to pass over the pair in each block | The review's pin was cheap for each vbyte, and a squeeze kept it waiting. Here a squeeze's floor rises to the going rate, and an honest bump of 0.025 would replace so small a pin. This one is dearer for the thief, and needs no squeeze |
| The floor is raised by a ballast too large for a block and a lever, whose fees are side payments that are then taken back | The review's flood needs 510 packages. The hostile floor then stays up by its own rule |
| Only over a Challenge of about 3,000 units a vbyte or less | A higher floor would push honest chores over the books' 0.1 coin, and we didn't want to excuse those |
| With the lock off, the cheat gives up once no rich honest operator has been up all along | The vault is promised no more than that |
| The books let one more fee pass 0.1 coin: the child of a Challenge that a cheat paid against, up to the ceiling in `docs/operating/operator.md` | Outbidding the cheat is the defence |

The first staged test of parking parked nothing. Its lots were a quarter of the largest, and the honest code, which the thief runs to earn its credit, doesn't claim those. The tests demand that each attack was made.

Each of the four has a staged test of three seeds in `thefts.rs`, which fails with its bug planted. Seeds 0 to 159, aimed at nothing, pass with no bug, and with one:

| planted | seeds that fail | of CI's 48 |
| --- | ---: | ---: |
| `take-with-no-seal` | 31 | 8 |
| `free-the-credit-of-a-spent-receipt` | 5 | 4 |
| `never-bump-a-challenge` | 1 | 0 |
| `no-bump-over-a-floor` | **0** | 0 |

The floor is raised in about one seed of a hundred. In the one among these, the planted bug lost no lot, and we didn't find out why.

**Seed 1671: a Release paid its whole stake for a spike.** It was the one failure in 10,000 seeds with these cheats. A reorg left a Claim mined alone, and the going rate jumped from 105 to 44,411 units a vbyte.
With 31 of its 36 blocks left, the honest operator paid 0.119 coin at once, over the books' limit of 0.1. We first blamed the limit, since [an operator](../docs/operating/operator.md) may bid up to its stake. But it had no need to yet.
For the first third of the window a Release now believes the going rate only as a Payout does, and the limit is unchanged.

## The three that seeds still missed

Each lacked something else, and only one lacked a cheat.

| planted | what was missing | now fail, with no aim (measured) |
| --- | --- | --- |
| `cheap-branches-for-quay` | **A deadline.** Seeds already had Escapes under a squeeze. The Claim waited until the squeeze ended, and the books let it. It now has 12 blocks | 14 of seeds 0 to 159 |
| `anchor-a-sweep` | **A cheat**, which pays the miner against a deposit's first Sweep and hangs a child on any anchor. And a deadline for the Refund: without one, a pinned deposit passed, once the pin expired 2,016 blocks later | at least 46 of seeds 0 to 159 |
| `no-bump-over-a-floor` | **Odds.** Only a lot of 4 coins or less can be flooded, and the thief chose its theft without looking. With such lots it now raises the floor two times in three, up from one | 8 of seeds 0 to 999 |

The pin's child is larger than the simulation's blocks, so it is never mined. That stands for 100,000 vbytes just under the going rate, and is cheaper for the cheat than life.

## Two more, with the tests' timing

**`--replacing` seed 8473: a plan outlived one of its sealers.** A sequencer was replaced while a plan that named it was being signed, and the simulated coordinator panicked. We first blamed the simulation, and had it skip such plans.
An independent review showed that a real coordinator would go on asking, and could accuse the honest sealers that refused. So the skip is gone, and Quay gives the plan up, as it does when a stand-in is replaced.

**`--shifting` seed 3821** benched honest operators for three days. It is cured with [the failures of later seeds](new-seeds.md).

## The four thieves

In half of the `--production` seeds that have a cheating operator, one of them tries a theft instead:

| sealed Takes | the thief |
| --- | --- |
| off | mines a Claim alone, pins its sealed Release in the mempool with a child that no Challenge or bump can replace, and spends a receipt just ahead of its Take |
| off | claims falsely, and bribes the miner to leave out the Challenge, with the stake and up to a fifth of an honest operator's highest bump |
| off | claims falsely, and raises the mempool's minimum fee over the Challenge's rate, if that is under about 3,000 units a vbyte |
| on | claims falsely, bribes the miner with more than the lot, and tries the Take with a forged seal and by the leaf that recovers the stake |

The second and third thieves give up unless an honest operator with 12 full lots' worth of coins has been up all along.
In as many seeds, a cheat pays the miner to leave out each deposit's first Sweep, and pins that with a large child if it has an anchor.
