# Patches on patches

An independent review of `4caaad1` named mechanisms that had grown by one repair for each failure, and code that a library could replace. This is what
became of them. [The veto](one-veto-path.md) has its own entry. Lines are those of production code, with comments and without tests.

| | lines | outcome |
| --- | ---: | --- |
| [Nonces](#nonces) | −117 | 2 `unsafe` blocks in place of 8, and neither knows a layout |
| [The alpha ed25519 library](#signatures-and-hexadecimal) | +13 | Off by default |
| [One hex crate](#signatures-and-hexadecimal) | +12 | `const-hex` |
| [Bidding](#bidding-for-a-payout) | +60 | Pure functions and a table. **No rule could go** |
| [The signing window](#the-signing-window) | 0 | It was one already |
| [Retries](#retries) | +13 | `backon` |
| [Core's replies](#bitcoin-cores-replies) | −43 | `corepc-types` |
| [Rotation](#rotation-as-leaving-plus-joining) | 0 | Weighed, and kept |

That is 62 lines fewer in all, which is far less than we had hoped.

## Nonces

Nonces [travelled as whole points](cpu-a-crossing.md#the-operators-curve-work), and were written straight into libsecp256k1's structures. A check at start-up guarded
a layout that the library doesn't promise. They are now BIP 327's 66 bytes, read by the library's parser. That gives back 2.4% of an operator and about 42 ms a graph at the coordinator
(both from the earlier profile), and halves what a coordinator takes in. The two calls that skip a blinding stay: they use only the C library's public interface.

The bound on a signer's answer was counted in nonces, and a seal share with its framing is larger than a compressed nonce. Our first cure kept the old 128 bytes an item. A test
caught that: an answer of twice the honest size then fitted. It is now 72.

## Signatures and hexadecimal

A forgery that the alpha library accepted would be a theft, and it saves about 10 µs a signature, on processors with AVX-512 IFMA alone. It is now behind `replica`'s feature `avx512-signatures`,
and a default build doesn't link it. The tests that hold both libraries to one verdict take it as a development dependency, so they run in every build, and the fuzzer turns the feature on.

Of the two hex crates we kept `const-hex`, because whole blocks pass through it. Output is unchanged. Input may now start with `0x`. Other libraries still bring `hex` in.

## Bidding for a Payout

`payouts.rs` opened with "one rule", and mixed six corrections to it with reading the mempool and sending. Now it reads a `Contest` and acts, and `bidding.rs` holds two pure functions of that: whether the batch
is attended, and if not what to bid. They are two because the operator waits its turn between them, and only the second needs the Payout's size, which takes a draft to learn. A table of 28 cases tests both.
`payouts.rs` went from 234 lines to 155, with 116 in `bidding.rs` and 23 more in `fees.rs`. The simulation's fingerprints were unchanged on 12 seeds in each of four modes.

The review thought that two corrections did one job, since both answer a bribed miner. One makes up what the miner takes off the Payout that is in the mempool. The other remembers that, up to 4 times the going rate, for the next batch.
We tried each alone, and one rule that adds the bribe once. A lone operator pays 20 batches, and each of its Payouts draws a bribe (measured in one thread, with no randomness).

| longest wait in blocks, when the bribe is | **both** | only the memory | only making up | one rule |
| --- | ---: | ---: | ---: | ---: |
| 2 times the going rate, once the Payout is in the mempool | 2 | 2 | 2 | 2 |
| 20 times | **2** | 7 | 5 | 5 |
| 100 times | **6** | none paid | 7 | 8 |
| 2 times, before the Payout is sent | 3 | 3 | 4 | 3 |
| 20 times | 7 | 7 | 8 | 7 |
| 100 times | none paid | none paid | none paid | none paid |
| fees for all 20 at 5 times, in the mempool, in thousands of units | 767 | 394 | 476 | 469 |

Both stay. Together they count a bribe twice, which looked like a mistake, and is what gets past a large one within the block. It costs up to twice the fees under a middling one.
All of the older tests of Payouts passed with only the memory, and with the one rule, so we might have deleted it unawares. `a_bribe_of_twenty_times_the_going_rate_is_made_up_for_every_batch` now holds the second row.
Each of the other corrections has a planted bug that a test catches.

The last row of waits is not new. A Payout that the operator's own node refuses never shows in the mempool, so there is no bribe to measure, and the ladder stops at 35 times the going rate. It is now among [the limits](../docs/limits.md#when-it-is-slow).

## The signing window

`congestion.rs` and `slow_start.rs` [had become one window](no-cliff.md#one-window) before this. We looked at what the review listed beside them.

| | outcome |
| --- | --- |
| `signing_plans_max` | It is the window's ceiling, and no second limit. |
| Coordinators' cooldowns | Kept. The window says how many plans, and these say whose. Without them two tests in `coordinators` fail: a cheat keeps a deposit by giving up its plan (measured). |
| The three early ends of a suspension | Kept. They decide who signs. `first-back-shuts-the-door` and `bench-the-only-claimant` take them out, and each leaves a deposit unswept. |
| A window of 1 while Quay is behind Keelchain | Kept. It is one line, and its [two measurements](no-cliff.md#the-second-round) disagree. |
| A deadline that grows with the plans ahead | Kept for now. None of the 244 tests of the bridge's state needs it (measured), and it [hides a slow plan from the window](no-cliff.md#what-is-left). But it matters only when signers are short of CPU, which no test in one thread shows. `f7552af` takes it out, by deleting `PLANS_PER_DEADLINE`, and is **untried** under load. |

## Retries

Of some 60 places that sleep, most are polls, which go on after a success. Ten repeat one call until it succeeds, and now use `backon`, with the pauses that they had. No lines are saved, since each loop was five,
but each now says its policy and which errors it covers. Two retries stay by hand: a webhook's pause ends early on a replay, and a signing round counts each signer's failures. So does the test bench's download of a cluster's files.

## Bitcoin Core's replies

The client now reads 12 calls' replies with `corepc-types`' shapes for Core 31, which is the first whose `gettxspendingprevout` tells of mined spends. That showed five fields that Keelchain lacked:
`chunkweight`, `fees.chunk`, `limitclustercount`, `limitclustersize` and `optimal`. The client is stricter for it: a reply that lacks any of that version's fields is refused, though we use few of them. It has still never met a real node.

- **Amounts don't go through the library's models.** Those refuse a negative fee, which is what a transaction has once a miner is paid to leave it out. A briber could have blinded an operator to its own Payout.
- **`getdescriptoractivity` keeps our type.** The library's demands `spend_vout`, which we don't use, and on whose name clients differ. A wrong guess there would stop every follower.

## Rotation as leaving plus joining

A rotation is [already a departure](changing-the-roster.md#an-id-is-one-key), with a new key that takes over the seat and the bond. The question was whether to drop that link. These counts are by reading, to the nearest ten.

| would go | lines |
| --- | ---: |
| Quay's state: the request, two signed statements, the chain of keys, its rate limit, and who answers for an ejection | 120 |
| The operator: the command, `retired_keys`, and sending credit to an earlier key | 100 |
| The audit, the simulation and the test kit, which are not production code | 100 |

It would add about 30, for a command that does both steps in order. Migrations, their fees, stuck lots, exit blockers and roster announcements all stay, since leaving and joining need them. They are most of the 1,540 lines that the review counted.

| an operator would lose | today |
| --- | --- |
| **Changing its key alone.** It would need 27 of 40 to consent, so 14 could keep it on an exposed key, or out of its seat | Nobody's consent |
| A second bond of 10 coins, until the old key's last lot is migrated or taken | One bond answers for both keys |
| Regular changes. After the first 40, one key may join a day, so 40 operators couldn't each change monthly | Twice a month for each seat |
| Its old lots, unless the old key keeps a funded wallet and fronts withdrawals for the credit | The new key sends the credit, and the Take pays the new wallet |

So it would remove about 190 lines, and make the answer to a leaked key a vote of one's competitors. A join that needs only the old key's word cures that, and is rotation again. **Not built.**
