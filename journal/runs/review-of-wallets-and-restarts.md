# A review of wallets and restarts

January 2027. An independent review of `ce519b2e..d98e8223`, for lost money, double payment, wrong answers and dropped defences.

It ran the programs of bc360ca7 on a devnet of 4 sequencers and 4 operators, with no load, and the TypeScript client of 85ef70dd.
It compiled no Rust and ran none of the Rust tests, so every later Rust change was only read, the fixes below included.

## Findings

| Finding | How it was found | State |
| --- | --- | --- |
| [N961](../bugs/N961-ids-of-another-history.md): an `--id` paid twice beside a database from another history of the same wallet | Run: the payee had 0.07 coins, and 0.06 were owed | Fixed in 5cf4ad15 |
| The first fix of N961 checked only the database's name, and its error told the user to put another copy under that name | Read | Fixed before it landed |
| That fix deletes the earlier database. A wallet file from before a move, restored alone, now refuses every `--id` | Read | Stays. It pays nothing twice, and the guide says to restore both files together |
| Since e59e5c6d the wallet service stored an indexer's spelling of an account as proven. With the other network's prefix, a debit was no longer tied to its payout | Read | Fixed in 6baf0c59, with no test |

## What held

| Subject | Tried | Result |
| --- | --- | --- |
| The database of ids, before N961's fix | 30 kills and 12 runs under a limit on file size, during the first move | The next command was never locked out |
| | A renamed wallet, one moved without its database, and 8 commands at once | Nothing was paid twice |
| | 25 databases that were cut short or had one bit flipped | 15 were refused, and 10 gave the right answer |
| A wallet that bb0feab3 had used | Opened on a new devnet, then `pay --id` twice | One payment |
| Proofs of whole blocks | 13 lies by a mock indexer: repeats, other heights, forged leaves, a root of its own, a second proof | None was credited. An honest list gave all 28 payments |
| The packed npm package, outside the checkout | A payment from 40 coins, in Node and in Chromium. The page was built by esbuild, Vite and webpack, and the worker by esbuild | The worker signed the draft's own transaction, and the other library verified each signature |
| | No worker's script, and Node programs bundled into one file | They signed the slow way, without saying so |
| Reading PSBTs | 10 of 45 inputs, with and without the worker | The same verdicts. As before, both pass a signature of the whole transaction whose last byte names another type. No such transaction is valid |
| The page's policy | The headers of four files | The page's is unchanged. Only `/signing.js` may compile WebAssembly |
| 404 | Four missing things, at a sequencer, a relay and the web app | Each answer has `not_found` |

By reading, no check is lost in these:

- **Restarts.** A loaded state's root and size are still checked. Only the genesis's trie waits, and it had no root to check. Shards are still refreshed once for each sixteenth of the state that the log grows.
- **Snapshots.** The receiver is unchanged. It checks each piece, and then the whole root.
- **Seals.** `messages_in` gives the same messages as slicing all of them, since every input that a seal signs has a sighash.
- **Splits.** A batch shrinks only while it has no approved attempt, and an offer's signatures are verified before a sequencer relays them.

## Changed tests

| Change | Verdict |
| --- | --- |
| The three setups of 4c19738c | As strict. Each still mines the withheld migration beside a claim of its lot, and no assertion changed |
| `should_panic` is gone for N877, N879, N881 and one test of N878 | Stricter. Seeds and workloads are the same |
| `testing/audit/src/checks/withdrawals.rs` | Not changed in this range, nor is anything else of the audit |
| `subject.ts`, of the wallets' timings | As many ids, and two more rows. But the move to the database happens in the setup, so no row times that one command in 1,000 |
| `lies`, `archive`, `dropped`, `wallet-vectors` and `bulk`, of the TypeScript client | As strict. `lies` tries both kinds of 404 |
| The tests of `named` | As strict. One expected message changed with the product's |
| `ten-million.toml`, and the replica's `assert_same_head` | Stricter: four new limits, and the date |
| Untimed tests end after ten minutes of CPU | Stricter than forty on the clock alone. One that only waits still has forty, against ten in bb0feab3 |
| `followers_get_past_*`, `search::no_order_*` and `a_slice_of_seeds_*` run with the timed tests | As strict. They get cores of their own, and ten minutes in place of forty. The followers keep their 60 s |
| Planted bugs that now name other tests | No test was removed or eased. None was planted again here |
