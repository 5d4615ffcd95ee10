# What the executing thread spends on each request

## The problem

Blocks are executed by one thread, first at the leader and then at each voter. An independent review found that a withdrawal took "20 µs or more" there, against a transfer's 3.5, and didn't trace it. Crossings are the main job, so that could have been Quay's real limit.

## Method

```sh
cargo run --release -p replica --example request_cost
```

It executes blocks of 1,000 requests of one kind, from 400,000 wallets with uneven traffic, on a bridge of 40 operators. It leaves out signatures and the trie. The machine was shared, and a repeat differed by up to 20%.

| request | applying, µs | ending the block, µs | rows written | where it goes, by a profile |
| --- | ---: | ---: | ---: | --- |
| Transfer | 4.0 | 0.7 | 1.3 | A quarter is waiting for the two accounts' rows to come from memory |
| Withdrawal | 6.1 | 2.3 | 4.4 | No step takes over a sixth |
| Withdrawal to a taproot address | 12.2 | 2.2 | 4.8 | The difference is one square root, which checks that the key is on the curve |
| Opening a deposit address | **53.9** | 2.6 | 4.0 | 72% is the tweak that makes the address's key |
| The same, derived ahead | **8.6** | 2.3 | 4.0 | |

At five times the peak, a Keelchain block brings 2,500 openings, 5,000 withdrawals and 10,000 transfers. By the table, openings take 141 ms of the thread, withdrawals 42 to 72, and transfers 47.
So we had suspected the wrong request. Withdrawals alone allow 70,000 to 120,000 a second, and Keelchain can pay 2,500.

## Options for openings

| option | verdict |
| --- | --- |
| The request carries its key, which is checked beside its signature | A change of rules, and of every client. |
| Derive by a multiplication of the generator and an addition | Signers need the tweak in libsecp256k1's own MuSig2 cache, so they would do both. |
| **Derive the address when the request's signature is checked, into the cache that signers have** | Chosen: `State::derive_ahead`. No rule changes, and a miss costs only what it did. |

It saves no CPU. It moves 113 ms of that block off the thread, which is over two fifths of all that the requests cost there.

## Not built

- **A cache for taproot keys.** It would move 30 ms more, at the price of a cache that the whole process shares. It has [since been built](execution-cost.md#the-changes).
- **One row for a batch, in place of `queued` and `undated` rows for each withdrawal.** All of a withdrawal's table writes come to under 3 µs here. It would change stored rows and proofs for 15 ms a block.
