# Invoices

## The problem

Nobody could ask to be paid on Quay. A shop could give only a Keelchain address, so a customer who was already on Quay waited 7 blocks, and the two lost 27,313 units, where a transfer takes 0.2 s and 100.
A memo was no cure: customers forget it, pay short, pay twice or pay after the price has changed. BTCPay Server's answer is a state for each of those mistakes, and a refund. A ledger that knows the terms can refuse the mistake instead.

We wanted Quay to take one exact payment before an expiry, and anyone to be able to prove "paid" or "never paid". A service must make 1,000 invoices a second, most of which nobody pays, and a plain transfer must cost no more than it did.

## The design

An invoice is four terms: the payee, the amount, the expiry, and up to 100 bytes of the payee's choice. Its code is those terms in bech32m. **A payment is an ordinary transfer whose memo is the code.**
Quay holds such a transfer to the terms, and writes a row under their digest. No block after the expiry can write that row, so from then on its absence proves "never paid". [The reference](../docs/reference/quay.md#invoices) has the bytes.

## Options

All reasoned, unless a figure says otherwise.

| question | options | why |
| --- | --- | --- |
| Where the terms live until they are paid | Registered on Quay; **in the link** | Registering costs a request and a row for each abandoned basket, and needs a funded key in the shop's web server. |
| How a payment names its invoice | A new action; a new field of a transfer; **the memo** | A client proves a payment by rebuilding its request from an indexer's fields. A released client can't rebuild a new action, and stops at a payment that it can't prove, so one unit paid to a made-up invoice would stop any shop that hadn't upgraded. A field would change every transfer's bytes. With the memo, history, feeds, streams, counts, payment keys, hot keys and offline signing needed no change, and a released wallet can pay an invoice with `--memo`. It costs a rule that reads text, and 1.6 characters for each byte. |
| Whether the payee signs it | As in BOLT 11; **unsigned** | A signature would show a stranger who made the invoice. But a watch-only service has no key, an account's keys change, and checking a second signature nearly doubles a payment's work. So the proof has no description in it, which a payer could otherwise invent. |
| A wrong payment | Rejected; **refused** | Whether an invoice is paid depends on other users, and a request that a node has taken must be able to land. Nodes also screen for it at the door, so an honest mistake is free. |
| How long rows stay | For good, as payment keys do; **730 days past the expiry**; a sealed Merkle tree for each day, kept by indexers | A payment key must outlive any backup, and an invoice need not: the expiry already stops a second payment. Daily trees would prove both answers for good with 32 bytes a day, but a block would have to hash a day's invoices, and "never paid" would need an indexer that has all of that day. |
| Finding old rows | A queue by day; **a slice of the table that the height names** | A queue is a second row for each payment, in a table that the trie copies. The account table is already in the order of its paths, so a 65,536th of it is one contiguous read, and needs no cursor. |
| Stopping a payment | Nothing; the payee pays itself; **`close_invoice`** | A shop needs it to cancel an order, or when Keelchain has paid it. Paying itself needs the amount in hand, and would make "this memo means paid" false. |
| A customer's standing address | A memo beside the account; **a longer address** | Stellar began with memos, and added muxed accounts because people forget them. A released wallet refuses the longer address, which is better than paying it with no tag. |

## Attacks on it

| attack | result |
| --- | --- |
| Edit the amount in the link | The code has the amount too, under a checksum, and wallets refuse a link whose two amounts differ. |
| Make a new code with a lower amount | That is another invoice, which the shop never gave out. Its own stays unpaid, and it sees an ordinary transfer. So a shop must compare whole codes, and never only the reference. |
| Spell the code in capitals, or with a spare bit set, to pay twice | The row's key is a digest of the terms, and spare bits are refused. |
| Use up a shop's invoice | Only by paying it in full. |
| Prove "never paid" with an old block | The header's date must be at or past the expiry, and dates never go back. An earlier block proves only "open". |
| Prove "never paid" once the row is deleted | A header from 730 days after the expiry proves only "forgotten". The same function of the date decides both the deletion and the answer. |
| Forge a proof with retired sequencers' keys | The checker first learns the handovers from the network, and refuses a committee that has lost six of twelve. |
| Keep a row for a century | An expiry over 365 days ahead is refused, so a row lives three years at most. |
| Grind many rows into one slice | A block deletes at most 32,768, which is more than a block can add. Reading the slice is a scan of memory. |
| A thief with the hot key burns fees on refused payments | The first draft checked the invoice before the hot key's accounting, so a refusal's fee wasn't counted. The check is now inside it, and a test holds that. |
| Pay on a fork's losing side | A refounding keeps the rows of the side whose balances it keeps, so "paid" always agrees with the balances. |

A request that pays many can hold each of its payments to the same rule, since the rule needs only a payee, an amount and a memo.

## What is left

- **Quay can't enforce Keelchain's half.** A plain Keelchain wallet can pay short, late or twice, and "never paid" means never paid on Quay. Our wallets refuse an expired or paid link on either ledger.
- A proof shows what Quay did about some terms, and not who made them.
- A saved proof lasts until six of the twelve sequencers who certified it have been replaced. Anyone can make a new one for two years after the expiry.
- A leader gets half of its own fees back, so it can add rows for 50 units each, as it can add accounts.
