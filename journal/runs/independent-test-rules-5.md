# An independent test of rules 5

This tested commit d8d21989 on real processes, with 4 sequencers and 4 operators, on a busy machine. The code was read at 99f388de. Each run was made once.

## What was run

| run | result |
| --- | --- |
| 50 blocks of deposits, fast deposits, withdrawals and transfers. A 3-block reorg came every 7 blocks, and double-spent some deposits. Fees were 30 times normal for 14 blocks. An operator was away for 20, a sequencer was replaced, and the other three were later killed together. | The audit passed, and no alarm was logged. All 201 withdrawals were paid within 6 blocks. Of 163 deposits, 18 were double-spent and the other 145 were minted. The lender lost nothing. |
| 50 blocks of traffic, with all four sequencers killed seven times on kept disks, and five reorgs of 4 blocks. | The audit passed, and no alarm was logged. Quay resumed unaided each time, and stalled for 3.8 s at most. All 163 deposits were minted, and all 146 withdrawals paid. |

## Finding: a low fee cap lets a depositor keep both an advance and a refund

This was seen on real processes.

1. Start a devnet with one lender, and mine only on demand.
2. Get two addresses, with `deposit --fast --fee-cap 1` and `deposit --fast --fee-cap 10`. Pay 0.015 coin to each, and mine one block.
3. The lender advances 0.01498699 coin on each, while their Sweep is still unmined.
4. Have strangers fill blocks at 10 times normal fees, and mine past the deposits' timeout.
5. Run `ferry wallet refund` in both wallets.

The deposit with the 10% cap was swept. The one with the 1% cap was not, and its wallet said "timed out; take it back". Its owner ended with 0.01498699 coin on Quay and 0.01485065 on Keelchain. The lender raised `advance_lost`, at which it stops lending until its owner acts.

By reading, the cause is that `Lender::offers` never looks at a deposit's cap. It lends on a Sweep in the mempool, though the cap may forbid any dearer one. The old limit of 75% would have paid for this replacement, but the old release was not run.

The vault loses nothing. The lender's guide warns of a Sweep that is not mined in time, but doesn't say that the depositor's own cap can cause that. Fees must stay high until the timeout, which is 288 blocks in production.
By arithmetic, at 10 times normal fees this reaches deposits under about 0.019 coin with the 1% cap, and under 0.0019 with the default. A depositor can make many, and one near its cap needs a much smaller rise.

A lender could wait for the Sweep to be mined unless the cap leaves room for a large rise in fees. That needs no change to Quay's rules.

## Read, with nothing found

- Lending a lane to commitments, beside batches, refills, resealing and reorgs, and operators' check for strange spends.
- Whether `sweep_within_caps` always ends.
- Payment counts for an advance whose deposit vanishes, and for cancels and reclaims.
- Refused payees, labels, and the `lost` ending.

## Not tried

An upgrade with open work, old disk images, a reorg of 6 or more, cheats, a bridge of full size or with barely 97 lanes, and operators short of coins. The wallet service, labels and refused payees were not run. The converter and the order of deadlines were read only in their journal entries.
