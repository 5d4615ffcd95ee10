# Nothing for a stranger to pin

## The problem

Two transactions were version 2 and had an anchor that anyone could spend: a seed's branch, and the Sweep. Version 2 allows 100,000 vbytes and
63 transactions to be hung on such an output. Independent reviews did that in tests (`crates/roles/operator/tests/attacks`):

| what | for | result |
| --- | --- | --- |
| Fill the cluster of an operator's branches | 131,026 units | No claim in 200 blocks |
| Nothing: the mempool's floor is 16 | | No claim in 200 blocks, since a branch pays 10 and only the last had a child |
| Nothing: fees are twice normal | | No Escape in 200 blocks, since nobody bumps Quay's branches |
| A large child on a Sweep | 0.085 coin, if it is ever mined | Neither mint nor Refund |
| 101 stuck Sweeps | | 10 of 20 other deposits were pooled with them, and stuck too |

We had missed it because the scenarios' other traffic gave up after three blocks, so the mempool was never full.

## An operator's branches

| option | a path of `n` levels, in blocks | a stranger can |
| --- | --- | --- |
| Version 3, open anchor | `n / 2` in quiet times, `n` when it needs a bump (derived) | replace the bump and then withdraw its own child, every block |
| **Version 2, with an anchor that pays the operator** | 1, and `n` only while the mempool is full | nothing: it can spend no output |
| The same, with a chain of bumps, each spending the last one's change | always 1 | nothing |

Version 3 was the obvious cure, and would have slowed every claim: a tree of 3,072 seeds has 6 levels. The keyed anchor costs 30 vbytes
a branch (283 for 253) and no time. The chain of bumps was left out, because raising its first link means paying again for all the rest.

The operator doesn't ask whether the mempool is full. It sends two bumps from one coin: one pays for the first branch, and a dearer one for the whole path.
The second replaces the first whenever its ancestors got in. Under a floor of ten times normal, a claim with three levels is mined 3 blocks after its lot is
reserved, plus its own block.

The first version had a deadlock, which a test then showed: eight lots reserved in quiet times hold all eight petty coins for their Releases, and if fees rise before
their branches are mined, no coin is left for a bump. A claim now spends its own Release's coin as a last resort, and asks for another Release.

## Quay's branches and claims

When they are needed the operators are gone, and the user may have no coins.

| option | why not |
| --- | --- |
| A child that spends a baton | It needs a lane, approvals and a ladder for each branch, and drains the batons that Voids need |
| **A fixed fee of 40 times normal, in the tree** | Chosen. It adds 66,000 units to each seed of 600,000 (derived) |

They are version 3, so that the anchor can stay open: above 40 times normal, anyone with coins can still bump them. That makes an Escape start a few blocks later, against
its wait of 2,016. Quay's claim now takes a quarter of its seed, 41 times the normal rate, and leaves the Escape 102 times (derived, with 12 sequencers).

## Sweeps and Refunds

Nothing in the bridge ever spent a Sweep's anchor, since Quay raises a fee by having another Sweep signed. So it is gone, and a lone Sweep is 111 vbytes for 124.

Deposits that have a stored plan are pooled again only with each other. A Sweep's rivals are then its own earlier versions, which it outbids by half.
We first made that rule without exception, and an old test failed: a deposit that is older than the signers' views can be swept only beside a fresh one.
That happens only after a sequencer is replaced, and such a pool takes the deposits of one plan at most.

A Refund may still have to replace a stuck Sweep, and pay that Sweep's whole fee. The wallets take a rate from their user for that.

## The Void

Its fee doubled until the baton couldn't pay, and stopped a step short: at 40 times normal fees a parked Payout held a reclaim for a day. Now the last Void offers
all that the baton has, less a sixteenth of a full one for each later batch in its lane. A parked Payout and its child are up to 11,000 vbytes, so a full baton
outbids them up to about 45 times the normal rate, and a half-full one up to 22 (derived).

## Operators' upkeep

Splits, seed roots, fares and Merges have no output that a stranger can spend. But a payment never believed a rate over 20 times normal, so a higher floor kept it out for good,
and its operator out of new lots. It now believes four times more for each block that it has waited.

## What it costs

One run of each, on seed 1 and one machine of 8 cores, at `64fd636`. Waits are in blocks.

| | deposit, p50 and p99 | repayment, p50 and p99 | result |
| --- | ---: | ---: | --- |
| `peak.toml --load 0.2` | 7, 7 | 53, 93 | passed |
| `long-squeeze.toml` | 7, 9 | 121, 205 | passed |

The code before was not run beside them. The full peak was tried too, and collapsed from its first blocks: it needs about 14 cores (derived).

## What is left

- Fixed fees still end somewhere. Above 40 times normal, Quay's branches and claims wait for someone to bump them, and no command does that.
- A stranger could drain the harbour lane's baton, which nothing refilled. [Its users now pay](harbour-fees.md).
- A small deposit that can't pay its share drops out of a pool that is planned again. If most do, the rest may not outbid the old Sweep. For deposits of the least
  size that starts at about 50 times normal fees (derived), and sooner on the rescue path, whose inputs are larger. A Refund at a high enough rate still works.
