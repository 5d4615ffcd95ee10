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

## The wallet service

- **A payout fails only by closing its key.** A cancel sends the close at once, and races the payment. A rejection still gets its 15 s first, so that a node that lags behind a top-up fails nothing.
- **A file's row isn't closed,** since its id names an invoice that is still owed. It gets a state of its own, `stopped`, which isn't final. A backup could still have it as pending, so the service sends no file's row by itself: only a run of the file does, or a call that repeats the row.
  Numbering each key's tries on Quay would have let it be closed and reopened, for a second concept in the rules.
- **Nonces stay in the database,** though safety no longer needs them. Four runs of one file would otherwise each sign their own requests, and the losers' gaps would fill the account's runs. Each start jumps to a random nonce, away from other copies.
- **A call reads its new keys' rows before it records them,** for up to a second, so that another body gets 409 after a restore too. If Quay is down the payout is taken, and becomes `unknown` if its key turns out to have paid something else.
- **The feed reads the rows of pending payouts when it meets a debit that it doesn't know.** Else a restored feed could outrun the sender, and list a debit with no key for good.

### What version 1 of the database left

Its requests had no keys, so nothing on Quay names them. A pending one is judged by its nonce as before, is never sent again, and gets a keyed request once it is proven dead.
Deleting the check of nonces outright was the plan, but a lost database and a back end that sends every order again would then have paid all the old ones twice, which the release refused.
So the check stays, [once Quay takes no more such payouts](old-services.md), with `--forget-old-keys` for an owner who has no copy left.

Publishing the old keys was weighed and dropped. It would spend two fees a key unasked, and a row that says "paid earlier" on a hot key's word is no proof.
So two copies that had already diverged under version 1 are as unsafe for those old keys as they were.

## The command line

An `--id` of a `send` or a `withdraw` is its key. The wallet's file still keeps what each id printed, and the ids from before keys.
At first a repeat that found its key paid skipped the check for a command that is still running. An existing test of three at once showed two of them waiting for each other's locks.

## The seeded test

`business::faults` gives the same keys to two services on any of their backups, to `pay-batch` and to `--id`, through kills, pauses, cancels, halts of Quay and clocks that step by an hour. Every fourth key is a withdrawal, and a back end that follows both feeds by one cursor must end at the proven balance. Seeds 0 to 3 pass. `scripts/bugs/paid-key-is-forgotten.patch` is its planted bug, which was seen to be caught.
TypeScript's `faults.test.ts` does the same to programs that send, withdraw and pay on Keelchain, on old copies of their storage. It shares a devnet, so it doesn't halt Quay.
