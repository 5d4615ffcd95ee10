# Pinning, from the attacker's side

[payout-racing.md](payout-racing.md) says how an honest operator gets a batch mined. This says what was thrown at it,
and which attack turned out to matter.

## Four attacks

| attack | when it can work | what it did |
| --- | --- | --- |
| Park a large Payout, with a 1,000-vbyte child, just under the going rate | Only while blocks are full. Otherwise it is mined, and the cheat has paid the users. | It raises the price of the honest Payout, by a sum that version 3 bounds. |
| Replace the honest Payout, then double-spend the replacement | If the block comes before the honest one is sent again | It needs an approval and a seal each time, and the cheat is barred once the double spend is mined. |
| Hang 1,000 vbytes on a Challenge's anchor | Only against a bump | Nothing that I could see: a child can't slow its parent. A stake doesn't outbid all else, though ([late Challenges](late-challenges.md)). |
| Pay the miner to leave the honest Payout out | Always | The most, by far. |

The last was not in the design's list. A side payment may be negative, and it may be made before its transaction is
sent. Quay approves each Payout in public before it is sealed, so the cheats know its id first. At twice the going rate
against it, a Payout at 1.1 times that rate isn't even let into the mempool.

## What that did, and the fix

The operator's ladder does outbid it in the end: 1.5 times more with each block after the second. But it started again
from the bottom for every batch. With 39 pinning in `scenarios/claim-storm.toml`, the median withdrawal waited 6 blocks
and the longest 9, of the 12 allowed.

| option | why not, or why |
| --- | --- |
| Always bid three times the going rate | Every quiet day would pay for it. |
| Double the bid when a Payout isn't in the mempool soon after it was sent | A slow seal looks the same, so an overloaded Quay would get more requests. |
| Keep the Payout's id secret | The sequencers must derive it, and three of them may cheat. |
| Measure the loss, and add it to later bids | Chosen. |

The mempool shows what the miner counts a transaction for. When the operator sees its own Payout counted for less than
it pays, it adds the difference to all its bids, up to four times the going rate. It drops that as soon as one is counted
in full, or after 12 blocks without a sighting.

| `bin/ferry/tests/cheats/pinned.toml`, one run each | median wait, blocks | longest |
| --- | --- | --- |
| before | 7 | 10 |
| after | 2 | 7 |

The longest is still long because the first batch has to climb the ladder before there is anything to measure. With no
clock or sockets, `a_miner_paid_to_leave_payouts_out_delays_only_the_first_few` gives waits of 6, 5 and 4, and then 2 or 3.

## What the cheats don't do

- **They don't know when the next block comes.** Four members go after a batch in each block, whenever they see an outsider's
  Payout. A gang that knew the moment could cycle just before it, and would lose one member to the bar for each block. With
  39 members and a bar of 24 blocks it would never run out (reasoned, not run). The defence against cycling is that real blocks
  come at random, while a Payout is back in well under a second. The simulation's fixed spacing is a convenience, and the
  cheats don't read it.
- **They don't pin every Challenge.** Nobody bumps one until it is late, so each cheat pins all the late ones and eight others a
  block. Pinning all 156,780 would leave 157 blocks' worth of orphaned children, to no more effect on any Challenge.
