# What new seeds found

Seeds 0 to 9,999 passed because we had fixed their failures. The next 10,000 failed about 3 times in 10,000 runs. Each cause below has a test that needs no luck, and that
fails with its cure taken out (measured). Seeds are as drawn at `cd22839`: any later change to the nodes shifts them.

## A chore that met a spike

**Seed 19241, and `--production` 14163, 14414 and 17004.** An operator paid 0.24 to 0.49 coin to split its wallet.

We suspected a hostile floor, and there was none. A reorg put a storm of Claims back in the mempool, and the going rate was 45,000 to 79,000 units a vbyte for one block. An operator believed four
times more for each block that a transaction had waited, and the reorg had made the split old. So every operator bid 14,080 at once. Their splits then *were* the going rate.

The mistake was to measure patience by the transaction's age. That suits a Payout, whose age uses up its deadline. For anything else it means that whatever is old meets the next spike in full. A Take had the same flaw, and taking back a stake had no ceiling at all.

| option | why not, or why |
| --- | --- |
| A ceiling of 0.05 coin for chores | Chores buy seeds, and go one at a time. A floor of 1,600 units a vbyte would keep a large one out, and the operator out of new lots (derived). |
| A higher ceiling only for those that buy seeds | Seed 19241's split bought seeds. |
| **Believe a high rate once it has lasted 6 blocks** | It is the spike's age that says whether waiting helps. One rule serves chores, Claims, Takes and stakes. |

It costs 2 or 3 more blocks under a floor that does last. Seeds that wait 6 blocks are still buried within their notice of 18, though not after the deepest reorg as well (derived).

## Seeds that a spoiled plan had taken

**`--production` 15118.** A deposit of 20 lots was planned again in every block, and never swept.

Plans for one deposit share their seeds, so that spoiling plans can't use up an honest operator's. But the check that some signer can claim the new lots counted only seeds in stock. The first plan
moved the honest operator's out of stock, so it seemed to have too few. Quay recalled the one operator that seemed to have enough, a cheat with imaginary seeds, which spoiled the next plan. The check now counts the shared seeds too.

## A split under its own Payouts

**Seed 10646.** A withdrawal was late. We blamed the cheat that pins and cycles, and it had no part in it.

A reorg returned two operators' splits to the mempool, with the Payouts that they had funded. Then two things went wrong.

- **The operator couldn't raise its split's fee.** It bid a tenth over the going rate, but a replacement must also pay for the children that it evicts. All of its float was in that split, so it could pay nobody.
  This needs no small blocks. With ten withdrawals, full blocks and fees at 1.4 times normal, they were still unpaid after 12 blocks (measured). A chore now pays for its children, as a Payout does for a pin.
- **Keelchain mined empty blocks.** The four made one package of 5,222 vbytes, and the simulation's blocks hold 5,000. Bitcoin's hold ten of the largest cluster. Such a package is now mined in parts.

**Seed 70210**, at `bed0e70`, was its sibling. The operator had restarted, so the split that a reorg left under the going rate was one that it had forgotten, and nobody raised its fee. It now replaces such a payment.

## Stays that were never served

**`--shifting` 3821.** Fifty blocks of lost messages left honest operators benched until block 512, and a leaver's bond waited for them.

When [the bench](benching.md) stops every plan, each stay is cut to one block. But each return still doubled the next stay, so seven doublings could take seven blocks instead of 254.

| option | why not, or why |
| --- | --- |
| Don't count accusations that name many at once | 39 cheats that are silent together would never earn a longer stay. |
| Let a member back when it proves that it is live | Cheats are live. They answer heartbeats, and spoil plans. |
| **Only a stay that was served in full doubles the next** | A stay is then never much longer than the trouble that earned it: four times at most, with rounding (derived). |

## The last open lane

**`--replacing` 20892.** A withdrawal waited behind two Voids that a cheat held back.

When a sequencer is replaced, Voids move the batons to the new seal, and one lane stays open until another has moved. The harbour's lane counted as that other, though it takes no
withdrawals. It no longer counts while any are queued.

That cure had a flaw of its own (`--replacing` 45549). If the old seal needs a benched sequencer, the open lane takes no batch, and now got no Void either. So such a sequencer's stay ends after a block.

## Challenges that bid against each other

**Seed 29278.** A reorg put some 20 Challenges back in the mempool, where they were the going rate: 359,713 units a vbyte. They counted as late, so the operator paid 0.65 coin each to lift three of them a tenth over the others.
All fitted in the next block. For the first third of its window, a Challenge whose stake pays the going rate now waits for its turn.

Our first cure had it wait out any spike, as a Release does. Two tests require that an outbid Challenge or Veto is lifted in the next block, and they are right: a lot may depend on it.

## Bids that nobody had beaten

A bid at a deadline passed the books' limit of 0.1 coin. It [doubled with each block](late-challenges.md#what-to-bid) that left it out, and we had thought that an operator can't tell a lost mempool from a bribe.

| seed | at | what kept it out | it paid |
| --- | --- | --- | --- |
| 24270 | `64bc702` | Keelchain lost its mempool five times | 0.19 for a Release |
| 32993; `--shifting` 50046 | `8a231bd`; `87d4be2` | the same, three or four times | 0.25 for the Veto of an Escape |
| `--replacing` 41973 | `e088b93` | a reorg, in a storm of Challenges | 0.22 for a Release |
| 56053, 56443; 62012; `--shifting` 71009 | `87d4be2`; `1ba7e21`; `bed0e70` | a lost mempool again | over 0.1, it seems for a Release each time |
| 52333 | `87d4be2` | a reorg, and then signers that didn't answer | 0.18 for a Release |

It can. A transaction that a miner passes over is still in the mempool, one that was evicted paid less than the floor, and one that its node refuses never shows there. So a block doesn't count if the transaction
was seen before it, is gone after it, and paid the floor. While one is yet to show, the operator looks four times a second.

That serves Releases, and Vetoes of Escapes. Whoever could make one vanish before a block, as by a bribe that its node knows of, would only halve the climb, since it must be seen again first (reasoned).
Challenges and other Vetoes climb as before. A lot hangs on their short window, and a cheat can cycle such a Veto out with a Challenge and a Release.

## A coordinator that does nothing

**Seeds 43482** at `e088b93`, **53560** at `87d4be2` **and 132858** at `40943b5`. A burst waited 18 blocks for its seeds, and then its plan went to a coordinator that did nothing. Each lot added an eighth to a plan's time,
so with 2-second blocks it had 12 to 20 blocks, and by then Quay had stopped planning the deposit. At production's timing one of 1,024 lots could be held for over four hours (derived).

Now a lot adds its eighth when its graph is stored. A coordinator that works has as long as before, and one that doesn't has the time of one lot. Quay stores graphs unverified, so a cheat can still earn the whole time with junk.

## With poor operators that report their coins

[Seventeen of 10,000](runs/simulation-and-fuzzing.md#with-stakes-from-fees-gathering-and-reports-of-coins) failed. Three were a wrong check, and the rest had five causes.

| seeds | cause | cured in |
| ---: | --- | --- |
| 4 | [Promised coins were spent](promised-coins.md) | Quay's rules |
| 4 | [Rising fees outran a payment for stake outputs](bugs/N2700-rising-fees-hold-up-a-stake-tree.md) | The operator |
| 1 | [A coin was locked behind its own lane](bugs/ND1-a-coin-locked-behind-its-own-lane.md) | Quay's rules |
| 2 | [A payment to itself was dear](bugs/MY3-dear-payments-to-itself.md) | The operator for one, and the books for the other |
| 3 | With the veto on, 250 coins of credit took a dozen small lots, one for each burial, and then had one cut for the rest | [The books](changed-tests.md), whose limit allowed for one claim |

Splitting a receipt would let those claims run side by side. That is a new spend of receipts, for a vault with no lot over 25 coins, and was not built.

## Some that still fail

None loses a user's coins, and the checks are unchanged. With the two cures above, 2 of 83,000 new seeds failed ([the runs](runs/simulation-and-fuzzing.md)), and no bid passed the limit.

- **Seed 100212.** A deposit of 6 lots was opened 11 blocks late, and asked for seeds. A later deposit took 3 of them, so its notice began again, and the tests' timeout of 48 blocks came first. Production's is 288. It is fixed ([K14](bugs/K14-later-deposit-takes-stakes.md)).
- **Seed 269776, and `--replacing` 257194.** A reorg left two batches unmined in one lane, and a cheat paid the miner to leave out six Voids of each in turn. The second's users weren't given back in the 18 blocks that the books allow.
  Both fail at `40943b5` too. The cure would be a Void that ends every later batch of its lane (reasoned).
- A Release that can't be sealed, or that reorgs keep taking, still bids its stake as its deadline nears.

## A run that seemed to hang

`--production` seeds 12000 to 12499 once didn't finish. **Seed 12427 is slow, and passes**: it took 293 s, and the next slowest 32 s (measured, one seed to a core).
With the veto on, its cheats can stop every plan, so they are let off the bench in each block. They spoil about six plans a block, of 17 lots each, until the deposit times out. The simulation signs each in one thread.
