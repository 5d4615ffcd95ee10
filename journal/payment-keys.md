# Payment keys

Three clients each decided from a file of their own whether a payment had been made, and the wallet service guessed from nonces whether its file was current.
Independent tests found seven ways round that guess, and [one patch](bugs/N822-database-ahead-pays-twice.md) had closed an eighth. A file can be old, lost, or one of two, so the record had to move to Quay.

## Options

| | Why not |
| --- | --- |
| More checks of nonces | Nonces say how many payments were made, and not which. A failure spends none, so a restore can always take it back. |
| A database claims the account by raising a counter on Quay, and requests commit to their keys | It stops two writers. A restored one must still learn the paid keys from an indexer, which is neither trusted nor always there, and failures still leave no trace. |
| The key's hash as the nonce | Nonces are forgotten, each would be a run of its own, and 53 bits collide. |
| Keys that Quay forgets after some months | The exchange's guide sends every order again on each run, so the first run after that would pay them again. |
| **A row for each key, for good** | Chosen. |

## The design

An action `keyed` wraps a transfer or a withdrawal, and `close_key` uses a key up unpaid. Whichever is accepted first writes the row, and no later request with that key is admitted.
So `paid` and `failed` are each one Merkle proof, and a client needs no lock, no indexer and no disk to be safe.

- **A refusal writes no row.** A withdrawal that finds no room must be able to try again.
- **A used key is rejected, not refused.** Only the account can use its keys up, as with nonces, and a repeat costs nothing.
- **The row has the payee's digest and the amount,** so that a client tells its own order from another under the same key. The amount is in the clear because `send all` doesn't know it.
- **It is an action, and no field of the request,** since the bytes of existing requests had to stay valid. The inner action is decoded as a type that can't hold another, or 257 KiB of nested keys could overflow the stack.
- **The rows are in an account table,** under a digest of the account and the key. That table is built for [millions of rows](ten-million-wallets.md), and the trie keeps no second copy of it.
- **A refounding keeps the keys.** Withdrawals are numbered anew, and an open one is returned, so a withdrawal's key becomes `Inherited`: used, with its end unknown.

## What it costs

- **State that grows for good.** A row is about 110 bytes encoded, so a hundred million keys take over 10 GB on every node. That is worked out, not measured. A key costs one least fee, the price at which anyone could already leave an account's row for good.
- A keyed payment pays twice Quay's least fee, and is charged half a transfer more of a block's work. That charge is a guess.
- A failure costs two least fees, and needs Quay and a key that can sign. An account with no coins at all can't close a key, so its payout stays `pending` until it has some.
- Whoever guesses a key's name can see whether the account has paid it. A thief with the hot key can use up names that it guesses, within the daily limit. It can't make one look paid without paying it.
