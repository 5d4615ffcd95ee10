# Getting paid through the wallet service

**The problem.** An independent test used the bridge as a shop and an exchange would. Paying a shop from Quay took 7 blocks and 27,313 units, since the service gave only Keelchain addresses. A deposit first showed after 7 blocks, and a payout's txid after 6. Of ten payouts under a daily limit of five, six failed for good, with no problem reported.

Every part of the cure had to keep one promise: any restored or standby copy gives the same answers, and knows whose each payment is. It also had to make 1,000 invoices a second. [Quay's own rule for invoices](invoices.md) is a separate design.

## Where an invoice lives

None but the last was built.

| | Another copy knows whose a payment is | Costs |
| --- | --- | --- |
| A row in the database, as in BTCPay | Only from a backup | The bug that [customers had](bugs/W1-standby-credits-nobody.md) |
| A row on Quay for each invoice | Yes | A request, a fee and a key for each, though most are never paid |
| A hash of the shop's key in the code | Once the shop sends that invoice again | A shop that only listens never learns of the payment. |
| **The terms in the code, encrypted** | Yes | About 1.6 characters of the code for each byte, so key and reference have 80 bytes |

The cipher is AES-GCM-SIV with a fixed nonce, keyed from the refund descriptor, with the amount and the expiry as associated data. So every copy makes the same code, and a payer can't alter one. The expiry must be a date: with a lifetime, a repeat on another copy would be a second invoice.

The shop's text is not part of the invoice. It is sealed into the checkout's URL, which any copy can serve, so nothing has to store it.

## Its address on Keelchain

A Keelchain payment carries only a script, which can't be read backwards. So whose it is must be written down somewhere other than the database, once for each address.

| | Why not |
| --- | --- |
| The next key of the descriptor, opened at once, as for customers | Quay keeps 500,000 addresses for everyone. At 1,000 a second the service would evict its own customers in six minutes, and each invoice would use up a key for good. |
| Blocks of keys that a copy leases | Other copies see the payment, but not whose it is, and give the same invoice another address. |
| A key from a hash of the terms, opened only once a payment is seen | If the database is lost before that, nobody looks for the payment, and it times out. This was our first plan. |
| **The same key, opened with a label before it is first shown** | Chosen. |

So making an invoice and showing its address are two calls, and the checkout makes the second. The refund key is four steps down the descriptor, with 93 bits of a keyed hash: one step's 31 bits would give a million invoices 233 shared addresses. The price is that the wallet's words alone don't find such a refund.

## When a deposit is late

BTCPay goes by when it first saw the payment. No other copy can repeat that, so two copies would disagree for good. The time of the mint is proven, but depends on the operators. The deposit's own block would make one in five payers of a 15-minute invoice late though they paid at once.
So a deposit is in time if the block six below its own is dated before the expiry. That block is buried by the time of the credit. The feed doesn't wait for Keelchain to say so: the invoice stays `seen` until it has.

## Finding deposits

Reading every new transaction, and asking Quay whose each output is, would need no list of scripts. But a relay passes on neither the mempool nor whole blocks, and most services reach Keelchain through one. So there are three searches:

- Quay lists the account's newest 1,000 mined deposits. That finds any copy's addresses.
- The mempool is asked about customers' scripts and about open invoices' scripts, in two loops, so that many customers don't slow a checkout.
- A scan of all scripts finds what the others missed, such as a payment to an address that Quay has closed. The service then opens that address, which replaced an hourly scan.

A customer's fast address has no label and is not renewed. The standard address's label serves both, and the Quay tag too. That tag is the customer's number, with 32 bits of keyed hash that say which descriptor the number is of.

## Held payouts

A held payout leaves the sender, or thousands would each be sent every 4 s, and would race for a top-up and pay fees for refusals. One loop reads the balance and the limit, and releases those that fit. A lying node can hold a payout for ten seconds. A file's rows still stop, since nothing carries those out by itself.
The owners' request has the payout's key, so Quay settles any race between them and the service.

## The webhook

Triggers queue each event in the transaction of its change, so no path can forget one, and a second process on the file is covered too. An event's id is a hash of what it says. The relay's code for signing and retrying moved to a crate that both use.

## Attacks on paper

| Attack | Answer |
| --- | --- |
| A payer lowers the amount in a code, and Quay takes it as another invoice | It doesn't decrypt, and is a plain transfer. |
| A stranger copies an invoice's label to a cheaper address | The label's terms must lead back to that address. |
| A restored copy says `new` of a paid invoice | It answers 503 until its feed has caught up. |
| `expired` is told, and a payment on Quay follows | Expiry goes by the date of the feed's own block. |
| A stranger puts its own text on the shop's page | The token is sealed. |
| A page's visitors make the service call both ledgers | An address is shown again for 30 s with no call. |
| A slow node holds the database's write lock | The feed asked Quay for labels inside its transaction. It now asks first. |
| Two copies are given one key with two amounts | Those are two invoices, and both are listed. So shops match by `id`. |
| A Refund that is signed early races a Sweep | Only a deposit that won't be minted can be refunded. |
| A committee retires, and a new copy can't prove an old payment's memo | The invoice's row on Quay proves that payment for two years. |
| A refounded bridge's feed calls an old invoice unpaid | The cipher's key depends on the generation, so that invoice is unknown. |

## What was measured

The aim is 1,000 invoices a second with 100,000 customers and a million invoices, and no call's p99 over 100 ms. **Every call meets it but the two that wait for a block of Quay.**
These are three runs of `scripts/bench-wallet-service` at `ac41d7b0`, on a release build and a quiet 32-core EPYC. Signing up the customers took 60 to 63 s, the database reached 653 MiB, and the service 545 MiB.

| | a second | median, ms | p99, ms |
| --- | --- | --- | --- |
| A million invoices, 128 at a time | 5,957, 5,386, 5,641 | 19, 21, 20 | 44, 51, 48 |
| Invoices at a fixed rate, beside the calls below | 1,000 | 6.1, 7.1, 5.3 | 25, 28, 22 |

Each cell is the worst p99 of the three runs, in ms. A call was made 100 times, or for 3 s.

| | small, TypeScript | small, Python | large, TypeScript | large, Python | large and loaded, TypeScript |
| --- | ---: | ---: | ---: | ---: | ---: |
| Make an invoice | 6.4 | 4.3 | 9.7 | 6.6 | 33 |
| The longest invoice | 9.0 | 5.0 | 9.0 | 7.0 | 28 |
| Get an invoice | 4.9 | 2.1 | 6.2 | 2.8 | 5.4 |
| Invoices by key | 8.4 | 4.0 | 8.6 | 4.7 | 16 |
| A page of invoices | 19 | 25 | 23 | 37 | 27 |
| **An invoice's first link** | **110** | **107** | **105** | **111** | **110** |
| A checkout, again | 8.9 | | 9.3 | | 9.6 |
| Refund an invoice | 9.6 | 5.2 | 8.9 | 3.2 | 22 |
| A Quay address | 13 | 10 | 11 | 8.9 | 18 |
| **A new fast address** | **113** | **110** | **122** | **118** | **163** |
| Deposits by customer | 8.8 | 4.0 | 5.6 | 3.0 | 7.6 |
| A page of deposits | 9.6 | 3.6 | 6.6 | 3.7 | 9.6 |
| Refund a deposit | 6.6 | 2.7 | 5.6 | 4.7 | 4.7 |
| A quote | 17 | 15 | 15 | 15 | 18 |
| An unsigned payout | 6.6 | 5.3 | 8.4 | 4.8 | 8.0 |
| Reclaim | 5.8 | 3.0 | 7.9 | 3.9 | 19 |
| Status | 8.8 | | 5.5 | | 8.9 |
| Metrics | 7.7 | | 4.6 | | 6.8 |

**100 ms is the wrong aim for those two.** An address must be [labelled on Quay before it is shown](#its-address-on-keelchain), or a restored copy would credit its deposit to nobody. So each call takes one confirmation.
Their medians were 53 to 62 ms at every size, which is the 50 ms between blocks and a few of the service's. The slowest of about 55 calls took two or three blocks.
Twelve sequencers at the peak confirm in 220 ms at the median, so no service could meet 100 there. Showing the same address again waits for nothing.

A checkout at a phone's width showed a payment 188 ms after its block's date, in one run of the browser test. The seeded test of faults passed on seeds 0 to 5.
