# Burned fees

## The problem

Accounts and their nonces are never removed, and the fee was the only brake on adding them. An independent review got round it twice. A leader paid
its fees to itself, and added 20,000 accounts for nothing. And `OpenAddress` was free but spent a nonce, so one funded account could be given 2,048 gaps: a row of 18,428 bytes for one fee.

## Options

| | for | against |
| --- | --- | --- |
| A charge on top of a transfer that makes an account | It can be priced far above a transfer | The sender must know whether the receiver has a row, so no quote is exact and "send everything" can fail. The audit would have to know exactly when each row appears. It does nothing for nonces. |
| Burn the fee only when a request adds a row or a gap | Sequencers keep most fees | The audit needs the same knowledge, and a copy of the nonces' runs |
| Burn the whole least fee | The highest price | Sequencers earn nothing |
| **Burn half of the least fee, on every request** | No client changes, and three lines in each set of books | The price of a row is tied to the price of a transfer |

`OpenAddress` and `ReportClaim` no longer spend a nonce when they are free. They never needed one: each is admitted only while it has an effect. With a fee they
must spend one, or a replay could drain the account, so they then owe the whole least fee.

The other free requests were gone through too. A `Reclaim` leaves two gaps at most for each withdrawal that was paid for. A member's duties can fill only that member's own row. Addresses are a list of fixed length.

## What it doesn't do

It puts a price on growth, and no bound. At the ceremony's fee of 100 units and the review's 270 bytes an account, a GiB costs a leader 2 coins and anyone else 4 (derived).
Founders who want more must raise the fee. Burned coins stay in the vault as a margin, and the row `burned` adds them up.
