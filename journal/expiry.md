# Requests expire

## The problem

A signed request was valid for ever. Three wrong answers followed from that.

- **An unused nonce was called spent** ([N300](bugs/N300-unused-nonce-called-spent.md)). An account could forget nothing, so it closed a gap past 2,048 runs. With hashed nonces 1,107 of 5,000 payments were lost, and the guide said to count them as paid.
- **A rejected request could land at any later time**, so a plain retry could pay twice.
- **A request that a node held had no verdict** ([K13](bugs/K13-overload.md)).

Accounts with a policy, and the deletion of empty accounts, both change the same row and the same request. So their formats are fixed here too.
A transfer had to stay as cheap as it was.

## Options

A request signs an expiry in all of them. They differ in what the state keeps, so that it can prove "never executed".

| the state keeps | for | against |
| --- | --- | --- |
| Each executed id, until some time after its expiry | Exact, even about rivals for a nonce, and it needs no nonces | An insertion and a removal for each transfer: 1.9 µs in a map of 1.2 million rows, before hashing, and two more trie paths on top of a transfer's two. At 10,000 a second, proofs that last one day take 864 million rows. |
| Pages of nonces in a table of their own | No limit on an account | A row for each session of each wallet, and a sweep to remove them. A proof of absence needs fixed pages, since the trie has no ranges, so a busy account that counts upwards leaves a row every page. Derived, not built. |
| Runs, and one expiry for the whole account | 5 bytes an account | A busy account never has all of its requests expired, so it could never forget. |
| **Runs, each with its latest expiry, and a watermark** | No new write, no sweep | A limit on unexpired runs, and "a rival spent it" can't be told from "it landed". |

| the expiry is | |
| --- | --- |
| A Quay height | Blocks come at a rate that follows the load, so nobody can sign "three days", and signing needs a read. |
| A Keelchain height | Ten minutes is too coarse, and a Quay with no bridge has none. |
| **Header time, in seconds** | Every proof already carries it, and it never goes back. |

## What was chosen

[The reference](../docs/reference/quay.md#expiries-and-nonces) has the rules and the bytes. The argument is short. A run is forgotten only once its requests have
expired, so none can be replayed. Forgetting raises `known_from` past the run's expiry, so a request that was executed either has its nonce in a run, or an expiry below
`known_from`. An expired request with neither was never executed. With the second, the answer is "can't tell".

- **Forgetting happens when the account begins a new run**, so no step visits accounts. Under 16 runs nothing is forgotten, and most wallets' proofs last for good. Otherwise they last 30 days, unless the account is full.
- **A full account says so.** The limit went from 2,048 runs to 8,192, so that 5,000 hashed nonces at once, or 2,200 payments held among 2,200 sent, just work. Scattered nonces now have a rate: 8,192 for each lifetime.
- **Signers start at random.** They started at the clock only to stay above closed gaps, and so [collided](bugs/N93-two-programs-one-request.md). That removed the salt, its second hash, and two ways of skipping spent nonces. The expiry takes the salt's bytes.
- **The state's time is no row.** Each block sets it before it admits anything. As a row it would be a write in every idle block. A state that was just loaded has time 0, which only makes its door lenient until the next block.
- **The bound of 30 days is the door's, not the block's.** It keeps a mistake from leaving its sender with no verdict. As a rule of blocks it would stop nobody: one unit of balance pins an account as well as a far expiry does.
- **The usual lifetime is 2 minutes**, four times a client's timeout. A wallet's retry within that time still takes the rejected request's nonce, since the alternative was to make a user wait two minutes after a typo.

## Costs

The old code and the new, in one process on a busy 32-core machine, best of 15. Times are the mean for each nonce, as the account fills.

| | before | after |
| --- | --- | --- |
| A transfer in a block | 150 bytes | 151 |
| An account in memory, with one run | 24 bytes | 24 |
| Nonces of an account that only receives | 1 byte | 1 |
| Of one that counts upwards | 12 bytes, 0.03 µs | 19 bytes, 0.05 µs |
| Of 15 sessions | 123 bytes, 0.07 µs | 200 bytes, 0.05 µs |
| Of 2,048 hashed nonces | 14.6 kB, 0.3 µs | 24.8 kB, 0.9 µs |
| Of 8,000 | 14.2 kB, but most gaps closed | 95.5 kB, 2.4 µs, and 160 µs to hash once a block |

An inline run now holds 65,536 nonces where it held 2³², to stay at 16 bytes. A longer one takes an allocation.
A stranger's fee buys a run of at most 15 bytes, and 24 in memory, which is less than the account that it could buy. The block's budget for large accounts went from 3.0 to 2.9 million runs, so the most that a block writes stays under ten times its size.

## The hard cases

| case | what happens |
| --- | --- |
| A rival spent the nonce | Undetermined, unless a node has the outcome. With random nonces only a sender's own replacement is a rival. |
| A replacement expires before what it replaces | A full account could forget the nonce, and the first could then land. So a replacement must expire no earlier, and the wallets see to that. The other order was missed, and [spilling](spilled-nonces.md) mends both. |
| A free opening or report | It spends no nonce, so it is never proven unexecuted. Its effect is in the state. |
| A leader holds time back | The request lives longer by the wall, and its verdict comes later. Verdicts go by headers alone, so none is false. |
| A leader pushes time | By the 2 s that voters allow, so a request dies that much sooner. |
| A halt longer than the expiry | The first block after it kills every waiting request, with a proof. Duties are worked out from the state, and signed again; a sequencer signs again the two that it keeps offering. |
| A signer's clock is slow | Clients sign by the newest header that they have checked, if that is later. At worst one request expires, and its verdict brings a header. |
| The simulation | Its requests never expire. It loses requests already, and one that can land at any later time is harder on the bridge. |
| A request from before expiry | It reads as expiry 0. The upgrade keeps every old run for 30 days at least, so it is proven unexecuted, or else undetermined. Only [a state under the new rules](bugs/N420-expired-and-then-executed.md) can prove that. |

## What was built on it

A request's authorization is an enum outside its id, so signatures can be gathered offline: see [policies](policies.md).
The row `deleted_accounts` is the watermark of every account with no row: see [deleting empty accounts](empty-accounts.md).

## Wrong guesses

- It seemed that a wallet's old file needed nothing but a default expiry. But the file names its requests by id, and ids changed. A landed payment whose command had `--again` was then made twice. A test on real processes showed it, and the ids are now mapped as the file is read.
- The door first checked the bound before all else. Tests that make their own blocks sign the latest expiry, so that hid the refusals which they were looking for, and some passed for the wrong reason. It is now the last check.
