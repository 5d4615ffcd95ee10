# Benching signers

**Replaced by [the sequencers' lists](signer-availability.md).** This is the rule up to release 0.3.0, whose example and code are gone.

## The problem

A graph needs every one of its signers, so one that is dead, slow or hostile stops all deposits. Leaving it out is safe, because 9
sequencers stand in. It isn't free: deposits already sent need the rescue path, at several times the bytes. And silence can't be proved.
Only a plan's coordinator sees who failed, and it may be lying. So the rule must take a real culprit out fast, keep a cheat
from taking honest signers out for long, and let a machine that merely restarted come back soon.

## The rule

It is in `ledger::bridge::bench`. How a coordinator decides to accuse is in [signing-rounds](signing-rounds.md).

- An accusation benches a signer for the accuser's own plans only. A liar spoils nothing that it couldn't have spoiled by doing nothing.
- With 4 accusers, one is honest, and the signer is out of all plans.
- The signer comes back by asking, once it has caught up and served its stay. A dead one never asks, so it costs one failed plan, not one for each stay.
- The first stay is 2 blocks and each is twice the last that was served in full, up to 256. While its accusers could all be cheats, it stops at 16.
  A stay is rounded up to a multiple of its length, so it can last almost twice that.
- 36 blocks with no accusation wipe the record.
- If the bench leaves no more sequencers able to run a plan than can cheat, every stay ends after one block, and the first
  to return ends it for all. [The simulation](simulation.md) found why both halves are needed.

## Measuring it

`cargo run --release -p quay-state --example suspension` runs the real ledger with 40 operators, 12 sequencers and 12 deposits a block for 200
blocks, a plan each. Signing is only a delay there: 0.3 s to sign or to find a bad share, and 1.1 s to give up on silence. It has no
randomness. Cheats answer heartbeats and return as soon as they may. They spoil plans in three ways:

- **together**: all are silent in every plan;
- **in turn**: one spoils each plan, so that only one is accused;
- **rationed**: in turn, and each for three coordinators only, so that none ever has four accusers.

The wait is in blocks from a deposit to its Sweep, so 1 is perfect. A deposit that waits more than 36 is left to refund. With 2-second blocks:

| cheats | how | wait p50 | p99 | refunded, of 2,400 | plans spoiled |
| ---: | --- | ---: | ---: | ---: | ---: |
| 1, 10 or 39 | silent together | 1 | 1 | 0 | 72 |
| 10 | bad shares in turn | 1 | 3 | 0 | 1,080 |
| 39 | bad shares in turn | 1 | 18 | 0 | 8,736 |
| 10 | silent in turn | 1 | 14 | 0 | 2,088 |
| 39 | silent in turn | 3 | 36 | **768** | 10,428 |
| 10 | silent, rationed | 1 | 2 | 0 | 324 |
| 39 | silent, rationed | 1 | 14 | 0 | 2,888 |

With 10-minute blocks every row has a wait of 1 and no refund: benching 39 cheats one by one takes 43 seconds (derived).

## The options

Each row changes one thing in the first version of the rule, which lengthened a stay only after four accusers. Figures are the p99 wait and the deposits
refunded, at 2-second blocks. A dash means that nothing was swept at all.

| rule | 10 silent in turn | 39 bad shares in turn | 39 silent in turn | 39 rationed |
| --- | --- | --- | --- | --- |
| the first version | 14, 0 | 18, 0 | 36, 768 | –, 2,400 |
| stays never grow | –, 2,400 | –, 2,400 | –, 2,400 | –, 2,400 |
| stays aren't rounded | 12, 0 | 25, 0 | 36, 1,008 | –, 2,400 |
| a first stay of 16 blocks | 7, 0 | 8, 0 | 24, 0 | 7, 0 |
| **stays grow to 16 on any accuser's word** | 14, 0 | 18, 0 | 36, 768 | 14, 0 |

Doubling is what matters. Rounding, which brings cheats back together, helps less than expected, and against 10 cheats not at all.

A first stay of 16 blocks beats every attack here, and I didn't take it. Every honest restart would then put 16 to 31 blocks of deposits on
the rescue path, which is up to five hours in a real deployment, to defeat an attack that works only when a block is about as short as a timeout.

## Wrong guesses

**Only a confirmed accusation should lengthen a stay.** That keeps cheating sequencers from inflating an honest signer's. But cheats can
count too: each spoiled the plans of three coordinators, came back every 2 blocks for ever, and no deposit was swept. No scenario does
this; it turned up in writing the tactics above. The price of the repair is that a cheating sequencer can make an honest signer's next real stay 16 blocks instead of 2.

**A stay should always be served.** On a starved machine coordinators accused honest operators 340 times, the stays doubled, and about 460 deposits
then sat unswept for 15 blocks with the CPU free. The accusations were the real fault. But a bench that stops every
plan protects nothing, so it now lets people go. The same goes for a veto of one, where a single absence stops deposits.

**Every return should double the next stay.** A bench that stops every plan lasts one block, so on a lossy network everyone returned in every block, and had seven
doublings within 50 blocks. The last few to be accused then sat out three days ([seed 3821](new-seeds.md#stays-that-were-never-served)). Only a stay that was served now counts.

## What is still open

At 2-second blocks, 39 cheats who take turns to be silent get a third of the deposits refunded over these 200 blocks. No promise breaks,
and the attack fails at the real block time. With one plan a block, as when deposits are pooled, it did as much: 65 of 200, under the first version.
Cheats that also trickle their answers can make a spoiled round last longer only if the coordinator is short of CPU.
