# K17: Reorgs that leave no block standing between them break the 2 hours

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
This argument has yet to be attacked.
