# Spare lanes

## The problem

A lane pays one batch of 209 withdrawals a block, and a bridge had 31 for its operators: 6,479 withdrawals. A Keelchain block has room for about three times that.
With 15,000 asked for in each 4-second block, Quay refused 74,836 of 155,693. The number of lanes was fixed at the founding, and a new baton takes 7 blocks to be
buried, which is most of a run. So the lanes have to stand ready, on bridges that exist too.

## How many

We first kept 96, since 95 full Payouts are nine tenths of a block. **That was a wrong guess.** A lane is held from the moment that its batch is cut until Quay learns
that the Payout is mined. That is two blocks whenever the assigned operator doesn't pay, and also when a busy Quay takes most of a 2-second block over an offer.

With 96 lanes, `scenarios/bank-run.toml` cut to 7 sequencers and 10 operators, on 12 cores of a shared machine, paid 143,676 of 155,693 and broke no promise. But the median wait was 4 blocks.
The cores were full, and Quay made only 3 or 4 blocks to each of Keelchain's.

So a bridge keeps 191: the escape lane, and two for each batch that a block has room for. The lanes used to limit a block's bytes as a side effect. That is now a rule of
its own: Quay batches at most 19,855 withdrawals in a Keelchain block. More would only outbid each other.

| 155,693 withdrawals, one run each | lanes | block, s | cores | paid | wait p50, p99, longest |
| --- | ---: | ---: | ---: | ---: | --- |
| `bank-run`, 7 sequencers and 10 operators | 96 | 2 | 12 | 143,676 | 4, 5, 5 |
| the same | 191 | 3 | 12 | 155,105 | 1, 3, 3 |
| `bank-run-one-honest`, 4 sequencers, 36 operators dead and 3 cheating | 191 | 2.5 | 8 | all | 2, 3, 4 |

No promise broke. The machine was shared, and the last two rows are of the development profile with a quicker state store, so the first two don't isolate the lanes. In the second the queue never held a whole batch:
its refusals came when Quay slowed to 2 or 3 blocks in each of Keelchain's. In the third one operator paid 72 batches a block, where 95 lanes allow it 47 of those that are another's first (derived).

## CPU

In the first run a withdrawal cost each sequencer about 95 µs and each operator 45. Of all CPU, ed25519 was 11%, the trie and the tables of accounts more, and building Payouts 1%. Checking that the
address's key is on the curve, then done twice, was 5.5%. It is a square root, and is now done once. A Jacobi symbol would be cheaper, but libsecp256k1 doesn't export one, so we left it.

The second run had 1,910 offers for 808 Payouts, and every node builds each. Operators that have lately paid another's batch had no gap between them in line, and in a run that is soon all of them.
They now keep the usual gap while more batches are unsettled than there are lanes. Its gain was not measured.

## Admission

The ceiling is three blocks' worth, 285 batches, and a quiet bridge offers all of it at once, since a run gives no notice. But the pace counts an idle lane as one that keeps up.
With 190 of them, operators that had run out of coins or CPU would look quick until every lane was full, 38 blocks of the peak later. So once more batches are overdue than
a recent block paid, the limit is what the last 5 blocks did pay, or the old ceiling of 93 if that is more. The floor stays at 46.

## Getting the batons

| option | why not |
| --- | --- |
| Only found new bridges with more | Does nothing for one that runs |
| A Void that splits a baton in three, with no operator | Each third is too low to take withdrawals, so operators pay the same in refills, and it takes two steps |
| Any buried payment to the baton's script makes a lane | Two operators' payments don't conflict. A cheat that has miners hold one back makes the next operator pay again, and the surplus is lost. The sides of a fork could also come to watch different lanes, and [the defence against forks](forks.md) needs each to see the other's Payouts |
| Larger Payouts | Version 3 allows 10,000 vbytes, and it is what bounds [pinning](pinning.md) |
| **An empty batch whose Payout makes eight batons** | Chosen |

The first four were argued through and not built. The last needs no new fact, request or row. Rival Payouts spend one baton, so each new baton is paid for once. Every lane descends
from a founding baton, so a fork still shows. Operators bid for such a batch, send it again after a reorg and take it over from a cheat with the code that they had.

It takes only lanes that no withdrawal waits for, because admission has counted on the others, and at most a quarter of them. So a bridge whose queue never empties adds no lanes until it does.

## The cost

- **Coins.** 191 batons hold 9.55 coins, where 32 held 1.6. A founder pays that. On a bridge that has 32, operators pay 7.95 in all, 0.4 at a time in turn, and it is not repaid. No cheat can raise that sum.
- **Bytes.** None while idle: `an_idle_bridge_gets_all_of_its_lanes_and_then_sends_nothing_more`. Replacing a sequencer moves every baton, so it takes 191 Voids and not 32.
- **CPU.** Quay reads each lane's row a few times for each Keelchain block, and an operator asks Keelchain only about lanes that have a batch.
- **An operator's coins must be in pieces**, one for each Payout. One that could front the whole backlog now splits half of its coins at a time, until it has about a block's worth.
