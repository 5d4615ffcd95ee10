# Large wallets

## The problem

No wallet action should take over 2 s of its own work, or freeze the page, even with 2,000 coins and 100,000 past payments. Nobody had measured that.
[A script](../clients/web/test/timings/wallets.test.ts) now times 90 actions, and [here is its table](runs/wallet-timings.md).
It found two bugs as well: [N885](bugs/N885-all-fails-with-many-coins.md) and [N886](bugs/N886-relay-refuses-a-large-payment.md).

**A new wallet meets the aim. On the large one, ten actions still miss it.** The page is never blocked for over 0.2 s by those that were timed.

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

## What still misses

| action | CPU, s | why, and what would mend it |
| --- | ---: | --- |
| Paying from 1,700 coins in Node and in the browser; checking such a PSBT | about 40 in Node | The library encodes every input again for each sighash. Signing takes 0.7 s for 100 coins, and 1.4 for 250. |
| `history.payments`, for 1,000 | 6.4 | A call for each proof. One for each block needs the client to decode every kind of refusal. |
| A first statement, and the payee's | 4.2, 3.3 | It proves and stores 100,000 entries, and half of that is SQLite's. A later one takes 0.9. |
| `deposit`, `reclaim`, `policy set` and `rotate`, with 100,000 `--id`s | 2.2 to 2.6 | The file is read and written whole, several times. Ids would have to move to a database. |

## Tried, and left

| option | |
| --- | --- |
| Our own BIP 341 sighash, which hashes the shared part once | Built, in the commit "Sign large payments in linear time": 9.5 s in Node, 3.4 in the browser, and 8.4 to check a PSBT. It matched the library in tests, but we don't keep hand-written code that decides what a key signs, and it still missed the aim. The cure belongs in the library. |
| libsecp256k1 as WebAssembly | 0.52 ms to sign and 0.58 to check, so 1.9 s for 1,700 with the check that the present library makes. It adds 1.2 MB to a page of 0.5, and loosens the page's policy on scripts. |
| A wider table for the base point | 5.0 ms to 4.0 a signature, which is too little |
| The library's encoder of a whole PSBT | 6.4 s, against 1.1 an input at a time |
| scrypt with pauses, in place of a worker | As fast, but age's stanza would have to be written by hand. So `encryptWords` still blocks a Node program for 1.4 s. |

## Wrong guesses

- That the first statement was the worst. Spending every coin was eight times worse, and then failed in two programs of three.
- That exporting was slow for its curve checks. Taking them out left 6.4 s of 7.2, and a profile showed the encoder.

## Not measured

The past payments are all transfers to one payee, and the `--id`s are copies of one real record. Thousands of deposits, withdrawals or refunds were not timed.
Nor were the browser's PSBTs, its new wallet and its giving up of a payment. By the client's figures, a PSBT of 1,700 coins holds the page for up to a second.
