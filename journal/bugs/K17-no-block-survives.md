# K17: Reorgs that leave no block standing between them break the 2 hours

Component: operator
Status: open
Tests: `a_withdrawal_is_paid_in_time_though_reorgs_leave_no_block_standing`

## How it shows

The independent check found it, and the first reviews listed it. Every block that holds the Payout is replaced by empty ones, until the chain has grown by 12. The first block that stands pays it. `scenarios/check/beyond/small-every-cheat.toml` shows it on real processes.

## Cause

No block took any transaction.

## Why nothing should be able to fix it

1. The promise is that the final chain pays the user in one of the 12 blocks after the withdrawal was confirmed.
2. In this history those 12 blocks hold no transaction, whatever was sent and at any fee. Each reorg is one block deep, so the history is within what is assumed.
3. So the payment would have to be in a block from before the confirmation. A bridge could do that only by confirming nothing that isn't paid and buried, and then an operator would front coins for a request that Quay hasn't made final, or the wait would only move to before the confirmation.
4. Nor can Quay refuse the withdrawal, since nothing before the confirmation tells this history from a calm one.

The same holds for a miner that makes 12 empty blocks with no reorg. What a bridge can do is to be in the first block that stands, and the test asserts that. `every-cheat-one-gap` does so on real processes.

## Attempt to refute it

An independent review tried, by reading, and the argument stands for reorgs that leave no block standing.

| idea | why it fails |
| --- | --- |
| Bid more, or send through more nodes | The new branch takes nothing from any mempool. |
| Have the new branch mine the lost Payout again | That is its miner's choice. A test that assumed it would be a weaker test. |
| Give the user a signed Payout, or pay in a channel | Neither is a payment on Keelchain, and settling either needs a block. |
| Pay first, and confirm afterwards | The user waits just as long, under another name. |
| Count hours, and not blocks | The same history can go on for any time. |

## What to try

The finding has a second half, so it stays open. As the first reviews listed it, one reorg of 5 blocks on top of round trips as long as a block also breaks the 2 hours (reasoned; see [K66](K66-hours-need-short-trips.md)).
There blocks do stand, so the argument doesn't cover it, and it has no test.

Such a reorg costs 6 blocks, so a Payout must reach the mempool within 6. On those links it [took 9 to 11](../two-hours.md).

1. **Measure it (small).** Add a reorg of 5 to `very-slow-third`, timed to take the first Payouts.
2. **Save round trips (medium to large).** Let operators lodge funding with Quay ahead of time, so that the block which cuts a batch also approves its Payouts. The operator's signatures and the seal can then be made at once.

No bridge can keep a deadline on links of any slowness, but these links are not shown to be past that bound.

## Review

A second independent review, which ran nothing, tried again, and the argument stood for reorgs that leave no block standing: a payment needs a block that takes it.
The bug stays open, because the reorg of 5 on slow links has a fix to try.

## The price

In the test the attacker mines all 12 blocks of the final chain, orphans 6, and takes no fee from anyone. It could have had this one Payout's fee alone, which had climbed to 0.13 coin by the last of those 6.

## Where it stands

Where no block stands, no fix is possible, by the argument above. The fix for one reorg of 5 on slow links was not reached.
