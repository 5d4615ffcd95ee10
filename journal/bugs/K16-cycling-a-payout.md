# K16: Twelve or more cheating operators that know when blocks come can take turns to keep a Payout out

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
Only funding that can't be spent without the seal would end it, and that would put operators' float in the sequencers' hands.
