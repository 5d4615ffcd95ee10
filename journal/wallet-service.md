# The wallet service

## The problem

An independent review used the bridge as an exchange would. A back end outside TypeScript had to encode requests by hand, and had no idempotency key.
The CSV example paid 5,000 rows in 342 s, one at a time, where the API took 5. Exports had no dates or balances, and nothing showed an auditor who controls an account.
[The reference](../docs/reference/wallet-service.md) says what was built.

## Where to keep it

| | for | against |
| --- | --- | --- |
| `store`, on redb, as nodes do | Checksums on every row | One process at a time, so no `pay-batch` or statement beside a running service. It goes on from memory when the disk fails, which is right for a node and would pay twice here. |
| The wallet's JSON file | It is there | Rewritten whole for each payment, and a rotation brings another file |
| **SQLite, as indexers do** | Several processes; a backup while it runs; an accountant can query it | No checksums. A pending row is checked against its request's id before each send. |

Each step of a payout is a pure function of its stored row, applied under SQLite's write lock. So processes need no leader: two that work on one payout send the same request.

## Paying once

This was the first design. Restores and failovers paid twice under it, and [payment keys](payment-keys.md) replaced it.

[Expiry](expiry.md) lets Quay prove that a request was never executed, and only then does a payout get a new one. The choice was in its nonce.

| nonce | |
| --- | --- |
| A hash of the key | It would need no database, but an account takes only 8,192 scattered nonces in a lifetime, and forgets them. |
| Counted from a random start, as other clients do | A lost or restored database can't be told from a new one, and pays every repeated key again. |
| **Counted from a fixed start, and kept for all of a payout's attempts** | The account's row shows how far any database has come, so one that is behind refuses to pay. The cost is one paying database for each account. |

- **No signature is stored.** A request's id leaves it out, so a new key signs the very same request at once. With stored signatures, each rotation would wait out an expiry.
- **The first attempt lives 15 s**, not 2 minutes. An overdraft is only a rejection until then, and calling it `failed` sooner would let a lying node have it paid after the caller had refunded its customer.
- **`failed` stands for good for an API's key, and not for a file's id.** A program may have acted on it. A person means an invoice, which is still owed.
- **An indexer's word never makes a payout `failed`**, for the same reason. If nodes have dropped the outcome and the feed has no debit, it stays `unknown`.

## The feed

| | |
| --- | --- |
| Execute every block | Exact, but a shop would pay for all of Quay's traffic, and rebuild an indexer to cover its downtime. |
| Believe an indexer | It could credit anyone with anything. |
| Prove each payment | It could still hide one, or show one twice. |
| **Prove each payment, and make each stretch add up between two certified balances** | It can only blur a payment into an adjustment, or hide two that cancel out. A second indexer mends the first. |

Nodes keep no old tries, so a balance at a past block can't be asked for. A statement therefore carries the nearest certified balances on both sides, and `verify` proves the stretch between them with the feed's own code.
Keeping every checkpoint would take some 350 MB a day, by their size. The first and last of each quarter of an hour enclose every time zone's midnight.

## Reserves

The keys sign a request that has expired and pays nothing, as in BIP 127. That needed no new signature scheme, and M-of-N came with it.
Proving each lot's row in the file was dropped: no row holds what Quay owes, so a verifier must download the state anyway, and then counts the vault itself.

## Figures

A devnet of 4 sequencers and 4 operators with 1 s blocks, in the dev profile, on a machine that was shared. The database was on a disk that synced in about 2.5 ms. Each figure is one run.
Mixed rows are half transfers and half withdrawals, timed until Quay has accepted the last.

| on 8 cores, with the devnet | |
| --- | --- |
| 5,000 mixed rows from Python, 1,000 a call | 1.9 s |
| The same by `pay-batch`, and running it again | 1.2 s, 0.4 s |
| 10,000 addresses derived and opened | 5.4 s |
| 10,000 deposits, from payment to the back end's books | 8.7 s, of which 7 blocks are the bridge's |
| A statement of 15,000 entries, and `verify` | 0.7 s, 1.5 s |

| on 4 busy cores, with the devnet | before | after |
| --- | --- | --- |
| 5,000 single calls on 2,000 connections: a commit for each change, against one for all that wait | 65 s, with 1,000 still pending | 3.1 and 3.9 s |
| `verify` of 2,500 transfers: a proof for each, against one for each block | [It hung](bugs/N760-proof-calls-deadlock.md), so this gain wasn't measured apart from that fix | 2 s |

| there too | a new account | after 105,000 payouts |
| --- | --- | --- |
| `pay-batch` of 10 rows | 0.25 s | 0.7 s |
| A whole statement | 0.24 s | 0.6 s, but **10 s the first time**, if no service has kept the feed up |
| `reserves`; starting the service | 0.07 s | 0.03 s; 0.09 s |

100,000 transfers by `pay-batch` took 33 s, and left 157 MB with their entries. A payout takes three commits, so at one sync each the disk alone would allow 130 a second.
With commits shared, a whole run of 10,000 addresses, 10,000 deposits and 5,000 payouts cost the service under 4 s of CPU, and ten nodes executed each request on the same cores.

## Wrong guesses

- The lying indexer's test passed, and so the feed seemed done. Only the guide's 2,500 transfers asked for proofs in parallel, and found that the indexer deadlocks.
- `pay-batch` read which ids were known, and then the earlier payouts. Four runs at once showed that a row recorded in between was taken for a repeat of itself, and refused.
- "Carried out however long it takes" needed a way out: the new key would have paid whatever a thief had left pending. Hence `cancel`.
- The database's name first had the network in it. A refounded bridge would then have started an empty one without a word.

## The guide, through a restore

The guide to running an exchange now also restores a backup that knows of no payout, between the crash and the change of key. It passed three times of three. It has since been changed to [know of no customer either](customers-on-quay.md).
Its back end had matched debits to orders by each entry's `payout`. A restored service can list a debit before it is sent that order again, and an entry never changes, so the back end now goes by each payout's `request`.
