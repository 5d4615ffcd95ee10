# Locks, and paying many at once

## The problem

No payment on Quay could have a condition, so nobody could build a swap, a Lightning gateway, a timed escrow, or a payroll that is all or nothing. Splitting 3 coins from a balance of 2.5 paid the first and third payees.

Adding two actions is the easy part. Each gives a stranger a new way to change a balance, and [payment counts](payment-counts.md) promise that a list of proven payments is whole even if every indexer lies. A client that can't prove one of those stops for good, so one unit sent in a new way would stop a shop. And a timeout is a promise that Quay will be running before it.

## Legs: every movement is a transfer

A client proves a transfer by rebuilding its request's id from an indexer's fields, and finding that id among a block's outcomes.

| option | a payee's proof | new code in clients | why |
| --- | --- | --- | --- |
| The whole request | 36 to 290 KB for each of 1,000 payees | A new kind in the indexer, the stream, webhooks, CSV, the feed and both provers | Each payee downloads the payroll. A lock's return has no request at all. |
| A Merkle root of the payments in the request's id | 320 bytes more | The same, and a tree | Nothing for returns either. |
| The lock's row, and then the archive | A row | The same, and a new kind of leaf | Counts would need a fifth field in every account. |
| **An outcome for each movement, under the id of a transfer that nobody signed** | As a transfer's | None | It costs a hash and a leaf for each payee. |

Such a transfer is a *leg*. Its expiry is 1 or 2, which no block can be dated before, so no signed request can share its id. Its nonce says which leg it is, and its key is the id of the request behind it. History, streams, webhooks, counts, the service's feed and both provers took legs with no change. The log stores a leg's id beside its outcome.

A lock's coins are the balance of one account, which is a point of small order, so Quay already takes no signature of it and no transfer to it. What Quay owes, the vault's overview and a refounding's books all sum balances, and so count locks with no change. A shop that "refunds the sender" of an unlock is rejected, where an account for each lock would have swallowed the coins. The price is that an unlock's transfer doesn't name the payer: its key names the lock, whose row and history do.

## A halt must not cost the payee its lock

| option | why |
| --- | --- |
| Return at the first block after the timeout | The first block after a halt returns it. |
| Stop the locks' clock during a halt | Every block must write its date, since no row has the parent's. A halt in January would move December's timeout, and one that ends a second before the timeout still leaves a second. |
| A fixed number of blocks after the timeout | Blocks come from 20 a second to one in 10 s, and three cheats can make theirs empty. |
| **A grace that is counted in beats** | A beat ends once four turns have passed and more sequencers than can cheat have made a block. A lock returns five whole beats after its timeout: 10 to 12 minutes. A halt of any length uses up one. The clock's row exists only while some lock is overdue. |

So the secret works until the coins have returned, and a payer must not treat the timeout as the end. That is safe for [a swap](swaps.md) only because whoever pays on Quay holds the secret.

A timeout is a time, or a Keelchain height. With times alone, a slow Keelchain would bring a swap's two timeouts together.

## Attacks on it

| attack | result |
| --- | --- |
| A payee has no coins for the fee | An unlock is free, from any key. The lock's fee has paid for it. |
| Flood nodes with free unlocks | Only one with the right secret of a live lock is admitted, and two copies of it may wait. Each lock costs three fees, where a withdrawal, whose cancel shares that queue, costs one. |
| Overload Quay until the grace is over | Unlocks wait with reclaims, which no budget sheds. |
| Cheats make all the blocks | No beat ends. |
| Halt Quay five times, each just as the payee is about to be heard | It works, if each spell has an honest leader's block and the payee's request reaches none of those leaders. Restarting the grace after each gap would stop that, but a slow Quay would then return nothing. |
| Unlock in the block that returns it | Returns come after a block's requests. `scripts/bugs/` plants a lock that does both, and the simulation and the audit each catch it. |
| A thief with the hot key locks coins for itself | A lock counts towards the limit and needs a listed payee, and a return gives no allowance back. |
| That thief declines a large incoming lock, for a share | Only owners may decline. |
| Lock to a shop with an invoice's code, which nothing would enforce | Refused. A tag is allowed, and reaches the payee's transfer. |
| A returned lock's tag credits a customer of the payer's | A return has no memo. |
| A leader adds 1,000 accounts for one burned fee | Half a fee is burned for each payee, as for each transfer. Our first price, a quarter of a fee, missed this. |
| Pay 1,000 accounts that each have 8,192 runs of nonces | That is nearly three blocks' budget for such rows, and a budget's last request may overdraw it. One that needs more than the whole budget is refused. Keeping it out of blocks would have made honest leaders look like censors. |
| Fill a block with payees | 24,000 at most, so a block has fewer payments than clients allow. |
| Make a million locks time out together | A block returns 256, so others' returns wait. None is lost, and each cost three fees. |
| Keep rows for good | A timeout is at most a year ahead, and a row goes 30 days after its lock ends. |
| A refounding outlasts the timeout | Locks are kept, and get a week's grace, since their payees need the new network file. They bear a shortfall as balances do. |
| An unlock on a fork's losing side | The lock is live again on the kept side, unless it had returned there. Then it is lost, as a transfer on that side is. |

## What a payee costs

`cargo run --release -p replica --example request_cost`, in one run of each build on a shared machine under heavy load. The figures are microseconds of CPU.

| kind | applying | ending the block | whole, with signatures and hashing |
| --- | --- | --- | --- |
| A transfer, at first | 3.8 | 1.1 | 31.4 |
| A payee, one of 1,000, at first | 1.7 | 0.9 | 6.5 |
| A transfer | 3.5 | 0.8 | 35.9 |
| A payee | 1.2 | 0.7 | 5.9 |
| A lock, at first | 6.1 | 2.0 | 36.1 |

The target was under a fifth of a transfer. A payee first took 0.21 of one, and takes **0.16** after [two changes](execution-cost.md#the-changes): an index of operators' accounts, and prefetching the payees. The second pair of rows is from the development profile, in which the first build gave 0.20 and 0.37. On the executing thread alone a payee takes under half. Most of what is left is its row and its outcome, which give it a proof of its own.

## What is left

- An unlock's secret is in Quay's state for 30 days, and afterwards only on an indexer's word. Its hash checks it.
- No count covers the locks that are open for an account, so listing them needs one honest indexer.
- A lock has one hash and one payee. An escrow with an arbiter gives the arbiter the secret.
- The wallet service keeps no secret that it has yet to show, so its caller repeats an unlock. It can't decline, since a hot key may not.
