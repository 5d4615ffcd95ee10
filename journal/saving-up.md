# Saving up: a young bridge's last vbytes

## The problem

With [growing batches](growing-batches.md), [stakes from fees](stakes-from-fees.md), [gathering](small-lots.md#gathering) and [commitments](quay-commitments.md) all in, `scenarios/young.toml` took 226 vbytes a crossing, against its limit of 195.
The report now divides block space by purpose. That showed 20 claims, of lots of about 10 coins, which with their Branches took nearly as much as all the Payouts.

Each block brings one operator about 6 coins of credit, and makes one lot of about as much. So nearly every Payout was followed by a claim, and too few small lots were left to be gathered.

## The choice

While withdrawals trickle in, at 1 to 32 a block, an operator that doesn't need repaying passes over lots of under an eighth of the vault's mean lot.
