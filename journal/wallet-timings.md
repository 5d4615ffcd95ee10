# Large wallets

## The problem

No wallet action should take over 2 s of its own work, or freeze the page, even with 2,000 coins and 100,000 past payments. Nobody had measured that.
[A script](../clients/web/test/timings/wallets.test.ts) now times 92 actions, and [here is its table](runs/wallet-timings.md).
It found two bugs as well: [N885](bugs/N885-all-fails-with-many-coins.md) and [N886](bugs/N886-relay-refuses-a-large-payment.md).

**On the large wallet, six actions still take over 2 s of CPU, and four of those over 2 s of wall time.** On a new one the slowest, `encrypt`, took 2.00. The page was never blocked for over 0.4 s.

## What was changed

Seconds of CPU, one run each on a busy machine. The later Rust is in the dev profile and the earlier in release. Changes that share a row were not measured apart.

| cause | change | before | after |
| --- | --- | ---: | ---: |
| The client's library looks at every input to add one | Build from bytes, and tweak the key once. Paying from 1,700 coins, of which only the signing was timed afterwards: | 55 | 40 |
| Drafting built the whole transaction for its txid, and two samples for each fee | Build from bytes, and sample once | 2.7 | 0.2 |
| Exporting a PSBT checked the same keys for each input | Copy one checked input. Five drafts gave the same bytes as before. | 20 | 1.0 |
| Signing held the event loop throughout | A pause every 16 ms. The longest block in Node, in wall time: | 74 | 0.7 |
| scrypt ran on the page's thread | A worker. The longest block: | 0.9 | under 0.05 |
| Miniscript hashes every input again to finalize or check one | One `SighashCache` for key spends. `broadcast`, with its reads of the wallet's file: | 3.8 | 1.1 |
| Each command parsed every `--id`'s record, several times | They stay as text until asked for. `send`: | 2.1 | 1.4 |
| SQLite parsed each row's JSON, with a cache of 2 MiB, and 1,000 pages were asked for in turn | Bound values, 64 MiB, and 8 calls at once. A first statement: | about 7 | 4.2 |

A second round followed. These are seconds of CPU too, in release builds. The same action varied by up to half from run to run.

| cause | change | before | after |
| --- | --- | ---: | ---: |
| Each sighash encoded every input again, and a signature took 6 ms | libwally in a worker, from 32 inputs up. Paying from 1,700 coins in Node: | 40 | 2.3 to 2.5 |
| The same, in checking a signed PSBT | The same worker | 44 | 2.5 |
| Reading that PSBT checked the same keys for each input, on the caller's thread | libwally reads it too. The longest block fell from 2.4 s to 0.2. | 2.5 | 1.8 to 2.1 |
| Exporting it encoded the same fields for each input | Encode them once. The bytes equal those of the library's encoder. | 0.9 | 0.2 |
| `history.payments` made a call for each proof, and the indexer hashed a block for each | After eight in a block, one call gives all of its outcomes. Each follows its length, so no refusal is decoded. | 6.4 | 1.8 |
| It checked that both accounts were on the curve, which only a payer needs | Decode them alone | 2.3 | 0.8 |
| Every command read and saved all 100,000 `--id`s | The file keeps 1,000, and a database the rest: see [N961](bugs/N961-ids-of-another-history.md). `deposit`, `reclaim`, `policy set` and `rotate`: | 2.2 to 2.6 | about 0.1 |
| SQLite copied pages so as to undo each insert | `INSERT OR FAIL`. The inserts alone, replayed from Python: | 2.0 to 2.5 | 1.3 |
| The transaction outgrew the cache | 256 MiB for the writer. In the same replay: | 1.3 | 1.1 |
| Those two, and waking a thread for each row read | 4,096 bodies a row. **The whole of a first statement showed no gain beyond the noise**, in alternate runs at a load of about 200: | 5.5, 6.3 | 5.4, 5.0 |

libwally is the one library tried whose JavaScript package has a cache for BIP 341's shared hashes. It has libsecp256k1 too: 0.33 ms to sign and 0.38 to check, about as `tiny-secp256k1` takes.
It adds 2.1 MB to what a relay can serve, fetched only for a large payment. It runs in a worker even in Node, since loading it adds a handler that ends the process on any uncaught error.
A worker has its own content security policy, so the page's is unchanged. If the worker fails, the JavaScript libraries do the job, and Refunds never need it.

## What still misses

| action | wall / CPU, s | why, and what would mend it |
| --- | ---: | --- |
| A first statement, and the payee's | 7.3 / 5.8, 6.7 / 5.1 | It proves and stores 100,000 entries, and over half of that is SQLite's: 78 MB of JSON, with two indexes by ids in hexadecimal. Compact rows need a new schema. A later one takes 0.7. |
| `verify` of that statement | 3.6 / 2.04 | It asks the indexer for 1,000 pages of JSON. |
| Paying from 1,700 coins, in Node and in the browser | 1.9 / 2.5, 2.01 / 3.3 | Signatures alone take 1.2 s at best. Half of that checks each new one, as BIP 340 advises, and was kept. More workers would cut the wall time and add CPU. |
| Checking such a PSBT | 1.5 / 2.1 | Its signatures, likewise |

## Tried, and left

| option | |
| --- | --- |
| Our own BIP 341 sighash, which hashes the shared part once | Built, in the commit "Sign large payments in linear time": 9.5 s in Node, 3.4 in the browser, and 8.4 to check a PSBT. It matched the library in tests, but we don't keep hand-written code that decides what a key signs, and it still missed the aim. The cure belongs in the library. |
| `@scure/btc-signer` 2.5.0 | Read, and not timed. `preimageWitnessV1` still encodes and hashes every input on each call, and has no cache. |
| The sighash of `bitcoinjs-lib` 7.0.5 | Quadratic too, but cheaper: 6.4 ms of CPU a sighash against 23.8, with 1,700 inputs, and the same 100 digests (one run, on a shared machine). With 5.7 ms a signature, that works out at 21 s against 50. It would still miss the aim tenfold, and ship a second transaction library. |
| A wider table for the base point | 5.0 ms to 4.0 a signature, which is too little |
| The library's encoder of a whole PSBT | 6.4 s, against 1.1 an input at a time |
| scrypt with pauses, in place of a worker | As fast, but age's stanza would have to be written by hand. So `encryptWords` still blocks a Node program for 1.4 s. |

## Wrong guesses

- That the first statement was the worst. Spending every coin was eight times worse, and then failed in two programs of three.
- That exporting was slow for its curve checks. Taking them out left 6.4 s of 7.2, and a profile showed the encoder.
- That halving SQLite's inserts in a replay would show in a whole statement, and that a quieter machine would halve the rest.
- That a feed could keep an indexer's spelling of an account, to save encoding it. An independent review saw that no proof covers the prefix, and it was undone.

## Not measured

The past payments are all transfers to one payee, and the `--id`s are copies of one real record. Thousands of deposits, withdrawals or refunds were not timed.
Nor were the browser's PSBTs, its new wallet and its giving up of a payment.
