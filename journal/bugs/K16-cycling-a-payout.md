# K16: Twelve or more cheating operators that know when blocks come can take turns to keep a Payout out

Component: operator
Status: open
Tests: `twelve_cheats_that_cycle_a_payout_dont_make_it_late`

## How it shows

The first reviews reasoned it, and the test shows it. Just before each block one cheat outbids the honest Payout, and evicts its own by spending the funding. Twelve keep a withdrawal unpaid for 12 blocks, and ten don't. It is paid once they run out.

## Cause

Each is only barred for 24 blocks.

## Why it stays open

Quay can't tell the honest offer from the others. These were argued through, and not built.

- **Take the bond of one that cycles.** That raises the price, but twelve cheats still get their twelve blocks. A reorg or a restored backup can also make an honest operator double-spend its funding.
- **After a cycle, approve only those who had offered before.** Cheats would all offer in the first block, and keep their seals.
- **Seal for one operator a block.** Each cheat then gets a block for nothing.

The attack already has a price. The honest bid climbs with each block that it misses, up to the operator's ceiling, and the eviction that is mined must pay more than the Payout that it displaced.
So the last block alone costs the cheats more than that ceiling (reasoned), for which a bribe would hold the Payout up too. It also needs the moment of each block, or the honest Payout is sent again in time.
Only funding that can't be spent without the seal would end it.

## What was tried

The second of those was then built: once an operator with an offer for a batch is barred, nobody new may offer for it. One cheat then offered before the honest operator did, and spent its funding.
That shut the honest operator out, and the withdrawal waited 32 blocks, where it waits 4 today. One cheat did more than twelve can now, so it was undone.

## What to try

An independent review, which read the code and ran nothing, refuted the claim that nothing can fix this. Funding that needs the seal needn't be in the sequencers' hands.

**Locked float (large).** Add an output that is spent by its operator and the seal together, or by the operator alone after a week, as a payment channel's funding is. Sequencers can't take it, and can delay it only for that week.
After a batch's first cycle, Quay approves only Payouts whose funding is all of that kind, is buried, and has more than a day of its lock left. A cheat then can't evict its own Payout, since Quay seals no other spend of that funding
while the race lasts. Whatever replaces the honest Payout pays the same users.

It needs the output in `tx-graph`, a rule beside `may_fund`, an operator that keeps a batch's worth locked and renews it, and the audit. Each such input costs a seal's bytes.
Cheats could still send Payouts that were sealed before the rule took hold. So it must apply to every Payout, or Quay must approve only a few with free funding for each batch.

## The price

`cycling_a_payout_for_2_hours_costs_the_cheats_over_half_a_coin` adds up the fees of the honest Payouts that the twelve displace, since each eviction that is mined must pay more.
[The limits](../../docs/limits.md) have the sum. It is less than the ceiling of a coin that we had reasoned for the last block alone.
