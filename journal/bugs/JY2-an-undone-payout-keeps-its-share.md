# JY2: A refounding doesn't return an undone Payout's share for stakes

Component: founding and recovery
Status: open
Tests: none
Summary: If a deep reorg undoes a Payout that repaid stakes, the refounding charges its operator for credit that another operator got.

This is reasoned from the code, and has not been run.

A Payout states its whole escrow as its credit. Quay credits its operator with less, if [some of the fee repays stakes](../stakes-from-fees.md).
`return_escrow` takes back the stated credit of an undone Payout, all from that operator. Whoever was repaid keeps the share, which Quay did owe it.

The share is at most 92 millionths of the batch, or 0.023 coin. The books' total is right, and no user's balance changes. A cure would need Quay to keep each Payout's share.
