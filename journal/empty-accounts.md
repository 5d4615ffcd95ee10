# Deleting empty accounts

## The problem

An account that had ever sent a request stayed for good ([K39](bugs/K39-growth.md)), since its nonces had to. [Expiry](expiry.md) ended that need, and gave clients the row
`deleted_accounts`, below which an account with no row proves nothing. What remained was to find the empty accounts among millions without visiting them.

## Options

| finding them | |
| --- | --- |
| A cursor that walks the table, a few rows a block | No new row. But it writes in every idle block, and a round of 10 million accounts reads them all. |
| A queue by the second of expiry | An account that forwards all that it gets would add an entry with each request. |
| **A queue by day** | One entry a day at most for an account. Only an account's own request can empty it, so that is where it is queued. |

| waiting, after the last expiry | |
| --- | --- |
| No time | A wallet that crashed while sending all that it had could never learn the result. |
| A day | Thirty times fewer empty accounts. But a request that was replaced, or a free opening that turned `fast` on, may be unexpired still, and could land once the nonces were gone. |
| **30 days, the longest that a request lives** | Both of those have expired by then, and proofs last as long as they do in a busy account. |

So empty accounts are bounded by a month's worth, and no run of a few hours shows one go. The tests set the blocks' dates.

A withdrawal is found by `newest_withdrawals`. Deposits have no index by account, and one would be a write for each deposit. A block that deletes reads the deposits under way instead,
and such blocks come together once a day. An account with an open crossing is looked at again the next day.

## Costs

By [the same method](policies.md#costs) as for policies, in microseconds for each.

| | before | now |
| --- | --- | --- |
| A transfer that empties its account | 1.33 | 1.76 |
| Any transfer, once an account has been deleted | 1.56 | 1.31 |
| Deleting an account | | 0.42, and 2,048 a block at most |

After the first deletion every new account has a watermark, for which the 16-byte form of nonces had no room: each would have taken an allocation. The watermark is now
a whole day, which fits two bytes, and the first nonce takes seven in place of eight. An account is still 24 bytes, unless its nonce is over 2⁵⁶.

The conversion of a stored bridge queues the accounts that are empty then.

## What still grows

An account with one unit, or with a policy. An account's row in `finished_counts`, which proves that a list from the archive is whole. The largest policy takes 1.1 kB and burns no more
than a transfer does, so a leader can grow the state about five times as cheaply with those as with accounts (derived). Anyone else pays by the byte.
