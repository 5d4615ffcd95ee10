# Thirty thousand transfers a second

Blocks of 4,096 requests, 200 ms apart, held Quay to 20,480 a second. `scenarios/quay-alone.toml` asks for 30,000, through the loss of the leader and its disk, with
nothing refused and a p99 under a second. Unless it says otherwise, a figure is from a shared 32-core EPYC machine, on which the same work took from 1 to 1.5 times as long by the hour.

## The serial chain

A header holds the state's root. So the leader picks, executes and hashes, then each voter decodes, checks, executes and hashes, and only then can the next leader begin. At
30,000 a second all of that must fit in 33 µs a request. Timed on 4 sequencers, before the state's tables and trie were rebuilt:

| µs a request | |
| ---: | --- |
| 2 | The leader picks requests from its pool |
| 13 | It executes and hashes them |
| 10 | A voter does the same |
| 12, now hidden | The voter checks their signatures |
| 3 | Sending, flushing and voting |

## What was changed

| change | gain by itself | what it costs |
| --- | --- | --- |
| **16,384 requests a block.** A leader still fills it for only 100 ms. | The cap is now its 2 MiB: 72,000 a second (derived) | A cheat's block of transfers can take four times as long. Dearer requests have budgets of their own. |
| **Signatures are checked on four threads, while the block executes.** They are sorted by account first, since a batch reads each key once. | 40 to 28 µs of the chain (derived from the table) | A forged block is executed before it is refused, which is no more work than a signed one. |
| **A leader whose links have closed is given up at once**, by each node that still has links to a quorum. | The gap between blocks at a kill was 265 ms, among others of 210 to 290. The timeout alone is 400. | A paused or cut-off leader costs the timeout, as before. |
| **Requests are forwarded past a leader that will be passed over.** | Not timed by itself | Nothing |

These runs had the full load and the fault, but 4 sequencers on 12 cores, for 12 blocks. They came before the new tables and trie, and before
[the one budget](one-budget.md), when a sequencer turned requests away once 4,096 waited. The machine was busier for the first, so the two don't isolate a change.

| build | median, ms | p99, ms | longest stall, ms | refused, of 720,000 |
| --- | ---: | ---: | ---: | ---: |
| the first two changes | 681 | 1,562 | 1,168 | 173,957 |
| the first three, and the cache of keys below | 484 | 902 | 749 | 34,040 |

These are the scenario as it is, on a quiet 32-core machine with no AVX-512, on seeds 8201 to 8203, with the builds in turn. `4e4fe3dc` has the first two changes and the new
tables and trie. It has neither of the changes for dead leaders, nor the one budget.

| build | | refused, of 1,200,000 | p99, ms | sequencers' CPU, s |
| --- | --- | --- | --- | --- |
| `bb0feab3` | failed | 406,446, 394,737 and 401,744 | 2,158, 1,930 and 1,953 | 545, 506 and 540 |
| `4e4fe3dc` | **passed** | 0 | 704, 694 and 631 | 552, 536 and 560 |

## What a signature costs

`cargo run --release -p replica --example signature_cost` draws senders as the scenarios do. This is CPU time, in µs a signature:

| batch | ed25519-zebra | with a cache of keys | reading one point |
| ---: | ---: | ---: | ---: |
| 16 | 18.2 | 15.9 | 4.1 |
| 500 | 15.7 | 14.0 | 5.5 |
| 1,500 | 10.7 | 10.7 | 4.1 |
| 6,000 | 12.8 | 11.3 | 5.4 |

Three fifths of a check is square roots: one for the signature's point, and one for each distinct key. The multiplication, which is all that curve25519-dalek's vector
backends speed up, is a third. With this library the floor is one root and the multiplication, about three quarters of today's cost. Only a library that takes several roots at once
does much better, and the one that does is [alpha](patches-on-patches.md#signatures-and-hexadecimal).

| tried | result |
| --- | --- |
| A cache of 32,768 decoded keys, with commonware's ed25519 ("Try keeping the curve points of recent senders' keys") | A tenth less, as above. It took 8 MiB a node, and a second library whose verdict had to match. Removed in the next commit. |
| curve25519-dalek with no overflow checks, as one unit | 11.7 and 11.8 µs against 12.3 twice, in a batch of 2,000. Within this machine's noise, so left out. |
| Its AVX-512 backend | Not run again. It gave [a sixth](cpu-a-crossing.md#what-didnt-work), needs a compiler flag, and returned wrong points until version 5.1.0. |

## Wrong guesses, and what is left

- **That checking signatures ahead of the block would help.** Every sequencer would have to pool every request, in smaller batches. In the profile a forwarded request cost
  about 1.6 times as much as one that was met in a block (derived), and the check is off the chain either way.
- **That a crashed leader should just be skipped.** It then earned no strike, so it had a full turn as soon as it was linked again, before it might vote. That cost 680 ms, the longest
  gap of the run. It now gets the strike that the timeout gave it.
- **Not built: voters executing while the leader does.** The leader could send its list of requests ahead, which would halve the chain but double its bytes. Putting the root in the
  next header would do the same, and make every proof a block older.
