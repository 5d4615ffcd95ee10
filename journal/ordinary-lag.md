# Ordinary lag costs only the lag

## The problem

In a stress test every operator's Keelchain node was kept one block behind. All were suspended, and deposits waited 22 blocks ([N700](bugs/N700-a-block-behind.md)).

The cause was one comparison, made in three places: a member did nothing until its view was level with Quay's tip. A node that is always a block behind is never level. So it
failed every heartbeat, sealed nothing, and as an operator never claimed, raised a Release's fee, took a lot or asked to return.

## Being level protected nothing

Quay's tip can itself be behind Keelchain, and a captured Quay can give any tip. What safety needs is that the view holds Quay's buried block, and the blocks that a signature is about.
So the comparison now allows two blocks, and only decides who counts as present. One check did lean on it: a plan's age. That is now counted from the higher of the two tips.

Vetoes, Challenges and an operator's distrust of Quay were read for the same fault, and left alone. A Veto waits until Quay has seen the claim's block or the claim is `release_blocks` deep.
A lagging watcher's Challenge conflicts with the mined Release. Facts are checked only once they are buried in the operator's own view.

## Waiting for a signer, and pretenders

A signer must see a deposit's block before it signs the Sweep. It now gives its nonces at once, and answers `Lagging` to the rest until it has that block. Lag can't be proved, so the question is what a cheat gets by pleading it.
These were weighed by reasoning, and only the last was built.

| the coordinator waits | what cheats get |
| --- | --- |
| until the signer says that it has caught up | Every plan lapses, with nobody to blame. |
| two blocks for each plan | 39 cheats take turns, and each new plan has a new block: 78 blocks, past a test's refund timeout of 48. |
| not at all: Quay plans only deposits that are two blocks deep | Nothing, but every deposit is two blocks slower, always. |
| not at all: a signer signs for deposits that it hasn't seen | It drops a defence against a captured Quay. |
| **once for each deposit**: two blocks or a third of `signing_ms`, from its first plan | What one slow node costs anyway: at most 40 s with 30-second turns. |

Each sequencer notes every plan's deposits, so a change of coordinator doesn't begin the wait again. A third, and not a half, because a plan that takes half of its time narrows the signing window.

## Measured

4 sequencers and 4 operators, each on its own node, with 2 s blocks and 30 crossings a block. Each fault lasts 16 blocks. One run each, dev profile, on a shared and busy machine. The earlier figures are the stress test's, with its stand-ins.

| fault | longest wait before: deposit, withdrawal | now | accused for lag: before, now |
| --- | --- | --- | --- |
| none that matters (now: a watcher 1 block behind) | 7, 2 | 8, 2 (median deposit 7) | none, none |
| all operators 1 block behind | 22, 2 | 8, 2 | all, none |
| one operator 2 blocks behind | 7, 2 | 9, 3 | that one, none |
| two sequencers 1 block behind | 10, 4 | 10, 3 | none now |

The third row is the price: deposits wait for a slow member that they used to leave out. In that run a sequencer whose node was sound missed one heartbeat, and was accused by one other. The machine was starved at the time, which is the likely cause.

In `scenarios/check/bad-nodes.toml` only the members whose nodes stuck or split were accused, and only they raised alarms.

## What remains

All of the above was measured with blocks that are shorter than a plan's life. Slow ones showed [BC5](bugs/BC5-lag-stops-deposits.md), [LD8](bugs/LD8-lone-operator-a-block-behind.md) and [BC7](bugs/BC7-laggards-suspend-sound-operators.md).

- A node that lacks a deposit's block for longer than the wait is suspended, though it is only one block behind. With 10-minute blocks, waiting a whole block would give every cheat 10 minutes on each deposit.
- If a reorg takes a plan's block and leaves its deposits, a signer that never saw the block can't sign. Nobody is accused, and the plan lapses after `signing_ms`. A cheat can plead that too, once for each such reorg.
  Planning at the buried block would end this, but takes five blocks from the margin against pre-aged Claims.
- While over a third of the sequencers lag, leaders that are ahead time out on facts that the others can't vote for. With two of four a block behind, confirmation took 1.5 to 2 s at p99.

## A check that was wrong

The change moved one seed of the simulation, which then failed: "lot 42 is closed to every honest operator". Its trace showed a Redeem of that lot, approved at block 112, and a run that ended at 117,
before the Redeem was buried. A run now goes on while a free lot is spent on Keelchain.
