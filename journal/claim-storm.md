# The storm of false claims

The window for challenges was derived on paper: Claims come no faster than blocks hold them, a Challenge is no
larger, so Challenges can't fall behind for long. This is what happened when real operators tried to break that.
[docs/reference/cheats.md](../docs/reference/cheats.md) says what they do.

## Making a storm that is worth surviving

**Turning a node bad.** Restarting 39 operators with other code would take longer than the block in which the
fault is due, and would hand them the excuse of a cold start. So a node that may cheat runs the hostile program from
the start, and stays honest until a file tells it otherwise.

**What limits a cheat is its seeds, not its will.** A Claim is version 3 and a branch is version 2, so a seed's
branches must be mined a block before its Claim, and Keelchain relays only 64 related branches at once. Branches
cost 84 vbytes a seed, against the Claim's 154, so a gang that starts from its roots fills at most 65% of a block
with Claims. The gang therefore keeps two blocks' worth under way, one stage behind the other. It could do better
only by mining its branches ahead, in plain view.

**Twice which rate?** A cheat may pay the miner twice the going rate on the side. Keelchain's estimate is what
outbids the middle of the next block, and in a storm that is the gang's own bid. Twice the estimate would double
with each block, for free, and pass the 360,000 units a vbyte of a large lot's Challenge in 15 blocks (derived, not
run). That is "outbidding the challenges", which the trust table rules out, and it tests nothing. So the going rate
is what strangers pay.

**Ejection stops nothing.** The bond is gone 6 blocks after the first false Claim, but the graphs are signed. The cheats
go on until they have claimed every lot, and lose a stake each time.

## What was measured

One run each, on seed 1, with 250 deposits to a Sweep. Slack is the fewest blocks that any Challenge had to spare; 23
is the most possible. The smaller clusters shared a machine that was overloaded five times or more.

| run | cheats | block, vbytes | false claims mined | slack | longest withdrawal, blocks |
| --- | --- | --- | --- | --- | --- |
| `scenarios/claim-storm.toml`, before the changes in [pinning.md](pinning.md) | 39 | 1,000,000 | 156,780 | 23 | 9 |
| the same, cut down, with 1 s blocks | 11 | 300,000 | 44,168 | 21 | 6 |
| `small-storm.toml` in the tests, a deposit to a Sweep | 4 | 100,000 | 4,072 | 23 | 7 |
| `bin/ferry/tests/cheats/rough-storm.toml`, at first | 11 | 200,000 | 22,100 | 15 | **14** |
| the same, after the fix below | 11 | 200,000 | 22,103 | 16 | 8 |

No false claim was paid in any of them. `rough-storm` has blocks at random times and a reorg of 4 every 9 blocks. It
wipes the disks of the only watcher and the only honest operator together, and restarts Keelchain.

In `scenarios/captured-quay.toml`, all 12 sequencers sealed a Release for each of 780 false claims. The one honest
operator vetoed them all, with 34 of 35 blocks to spare at worst.

I expected the Challenges to be the weak point. They were not. Each pays 36,000 times the normal rate, so it goes to the
front of the block, and once they flow they crowd out the Claims that feed them.

## What broke: the payouts

The Challenges crowd out everything else too. In `rough-storm` a block of 1,441 Challenges paid its miner 720 coins and
held nothing more. One batch was caught between two reorgs. Of the twelve blocks that it had, nine ended up as their
empty ones, and stakes filled the other three. It was paid a block late, and the audit reported a broken promise.

The operator doesn't believe a spike at once, because one block of stakes says nothing of the next. It believes four
times more with each block that it has waited. But it counted from when the *race* opened, and a reorg opens the race
again. A batch that was ten blocks old was being patient.

| option | why not, or why |
| --- | --- |
| Watchers leave half of each block free | It would spend most of the slack. Nor does it bind a cheat, which can send its own Challenges. |
| Believe the estimate at once | It pays tens of coins for a batch that the next block would take for a thousandth of one. |
| Count from when the batch was made | Chosen. In `a_batch_that_a_reorg_has_made_late_does_not_wait_out_a_spike` the wait falls from 12 blocks to 8. |

Processes don't replay exactly, so the second run met other blocks, on a less busy machine. It did meet two in a row
that were full of stakes, and had a Payout in each.

## Crowded out at the node

We had bounded the storm by block space alone. An independent check then played `claim-storm` on 8-core machines, and on **four seeds of five the vault
was robbed**: 4,011 lots on one of them. Blocks were not full. They held about 3,300 Claims each and at most 2,000 Challenges, in steps of 1,000, which is
the size of a watcher's call. So the Challenges were not reaching the mempool.

Every node in a test shares one Keelchain process. It served calls in turn, and a watcher had one call in flight against those of 39
cheats. Each round also looks up every open ticket first, so a backlog made the rounds longer. An earlier commit showed the same backlog, and its passes
had been luck: the margin of 23 blocks that we had reported said nothing of how near this cliff was.

The first cure gave a watcher 16 calls in flight. Open claims then peaked under 49,000 in seven runs, against 86,000 to 100,000 when it was robbed;
[the results](runs/fault-scenarios.md) have every run. That bought only a larger share. [A swamped node](swamped-node.md) tells what replaced it.

## What it still costs

- Those two Payouts paid about 34 coins each in fees (the block's reward less its Challenges' stakes). The 2 hours are
  kept at the honest operator's expense, and nothing pays it back. The gang burned 690 coins in each of those blocks.
- Quay's fee quote follows the estimate. 60 of 2,555 requests for withdrawals in that run were refused, which I put down
  to the quote passing the cap that their users had set a moment earlier.
- Deposits compete for the same blocks. In the cut-down run the slowest hundredth took 50 blocks to be mined.
- The watcher held 291 MiB at full size. It kept every Challenge that it had ever built for 84 blocks, and now drops each
  once its ticket is spent.
