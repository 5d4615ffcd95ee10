# Swaps between the ledgers

## The problem

A deposit waits for burial, a Sweep and its burial, and a withdrawal for an operator and a lane. With [locks](conditional-payments.md), two people can exchange coins across the ledgers with none of those. We wanted both sides whole when either is killed, refuses, or meets a reorg of 3, tenfold fees or a halt of Quay, and each able to recover from its words alone.

## The design

The *claimer* pays on Quay, and the *funder* on Keelchain. A taker and a maker can each be either, so one state machine, `swaps/deciding.rs`, plays all four parts.

| step | who | by block |
| --- | --- | --- |
| Makes up a secret, and locks on Quay. The memo has the Keelchain half's terms. | Claimer | 0 |
| Checks the lock's proof, and pays an output that the secret claims, or that it takes back | Funder | 36 |
| Claims once that is deep enough, if it was mined in time, which shows the secret | Claimer | 108 + depth |
| Unlocks, as soon as it sees the secret, even in the mempool | Funder | |
| Or else takes its coins back | Funder | From 144 + depth |
| Or else the lock returns | Quay | From 288 + depth |

## Options

All are reasoned.

| question | options | why |
| --- | --- | --- |
| Who holds the secret | The taker, as at Boltz; **whoever pays on Quay** | A halt extends a lock. If the payee on Quay held the secret, it could take its Keelchain refund during a halt, and unlock afterwards. The cost is that a maker locks first for a swap in, and can be kept waiting for nothing. |
| The lock's timeout | A time; **a Keelchain height** | The funder's safety is the gap between two timeouts, and slow blocks would eat a gap in hours. |
| What stops a second funding | A saved transaction; a payment key on Quay; a nonce in memory; **the terms name a coin that the funding must spend** | The secret claims every funding, and the lock pays for one. A file can be lost, and a funder with an empty account can't close a key. With the coin, all versions conflict, the claimer finds the funding with no scan, and one spend cancels them all. A maker needs a confirmed coin for each swap. |
| How a claimer finds its locks | An indexer; **numbered payment keys** | They are proven, whole, and survive a refounding. The secret comes from the wallet's key, the terms and a random salt in the memo. From the number alone, a fork that lost a key would reuse a secret that is out. |
| How each side finds the funding | The lock's memo, through an indexer; **a marker for each and an `OP_RETURN` in the funding** | A refund and a claim must work while Quay is down, and a refund after the lock's row has gone. It costs 175 vbytes and 660 units of dust, which nobody can spend. Each side knows one of the two paths, so their XOR serves both, and the data takes 77 bytes. |
| A key path for the cooperative case | MuSig2, as at Boltz; **none** | It would save about 30 vbytes, and need a nonce exchange with a party that may be gone. |
| Fees | Anchors; **replacement** | Each transaction has one signer, who can sign it again. |

## What a side knows only from its disk

A claimer that has shown its secret must claim however late it is, and one that has not must never show it late. At first only a note told them apart ([JL2](bugs/JL2-a-restored-claimer-forgets-its-secret-is-out.md)).

| option | why |
| --- | --- |
| Record on Quay that the secret is out, and then send it | It needs a fee, and a halt would stop every swap. Worse, it leaves a loss: a claimer with no disk can't read the record while Quay's nodes are down. |
| Unlock first, as that record | It is free, but a node can keep the secret and drop the request. |
| With no note, claim until a few blocks before the refund | One that had shown nothing would race the refund. An old disk has a note, and a wrong one. |
| **Give the funding a deadline that is 72 blocks before the last first claim** | Keelchain's own record then answers. A late funding is never claimed. A timely one has been claimed, or will be, by any claimer that is back within 30 blocks, and every copy of its wallet goes on claiming for over 36 more. Nobody first shows a secret with under 36 blocks left, as before. It costs 72 blocks more for a swap that is off, and nothing for one that is made. |

| what only a disk had | without it |
| --- | --- |
| That the secret is out | As above. The note now matters only to a claimer that is past its deadlines. |
| A claimer's swap, while Quay's nodes are down | Its marker finds the funding, and it claims no funding that lacks one. |
| A claimer's terms, then | Our first draft took them from the `OP_RETURN`. A funder could then pay dust under the same hash, and be shown the secret. So the secret is derived from the terms, and other terms give another hash. |
| The lock's id, then | It is the funder's word, so the row counts only if it has this wallet's payer and hash. |
| A funder's depth | The `OP_RETURN` has it. It was taken to be 1. |
| A secret that a funder saw in the mempool | It takes its refund, or sees the claim again. |
| That a funder agreed, if its funding was dropped | It cancels, whether it had agreed or not. That needs Quay and an indexer, and the lock lasts through a halt. |

## Attacks on it

| attack | result |
| --- | --- |
| The claimer keeps a funding that was dropped, and has it mined after its lock has returned | This is the subtle one, since a claim never expires. A funding that is not mined by its block is cancelled. A funder that has lost its disk too finds the lock through an indexer, and cancels at once. |
| The claimer pins a funding that waits, under a large child, so that it can't be cancelled | It can spend no output of it but by showing the secret. At first it could spend its marker ([MV1](bugs/MV1-a-claimer-can-pin-the-funding.md)). |
| The claimer names a coin that a reorg then undoes, so that the funding can't be cancelled | No other coin joins one that is not buried. At first it took the whole funding ([NL2](bugs/NL2-a-funding-that-cant-be-cancelled.md)). |
| The claimer shows its secret at the last moment, against the refund | The funder sees it in the mempool or a block, and has 144 blocks and the grace to unlock. |
| The funder pays late, so that the claim would race the refund | The claimer claims only a funding that was mined in time, and first shows its secret only with 36 blocks left. |
| The funder sees a claim that is then dropped, and waits | The claimer sends it again, with or without its disk. With its note, it does so at any depth and any height. |
| The funder spends its coin again in a reorg of 3 | The claimer has shown nothing. |
| A reorg drops a claim for good | It is signed again at a unit a vbyte more, which gives it another id. Our first draft sent the same one until the refund came, and the test of reorgs caught that. |
| A stranger pays the marker's address, with an `OP_RETURN` | Only a transaction that spends the wallet's own coin counts. Our first draft took any, and 256 of them would have filled a maker for good. |
| A stranger's lock names one of a wallet's coins | `swap finish` spends that coin to the wallet itself, for one fee. It never funds a lock that it has no record of agreeing to. |
| A node shows a past in which the lock doesn't exist | All nodes are asked once, before the first look. Our first draft asked them in every round, so one silent node could have kept a funder from unlocking. |
| A node names an absurd fee rate | A claim or a refund pays at most half of its output, and the wallet's cap holds. |

## In TypeScript and the service

| question | options | why |
| --- | --- | --- |
| TypeScript's state machine | The Rust one as WebAssembly; **a port** | The client already signs and proves by itself, and the decisions are 90 lines. Both decide the same 69,600 cases, whose digest is in `clients/typescript/test/swap-decisions.json`. A test has the command line finish a swap that TypeScript began. |
| What the service swaps | A customer's payout; **its own coins** | A claim that pays a customer couldn't be sent again from the words alone, and Keelchain keeps no key that makes a swap in happen once. With its own coins, a key that is lost costs one more maker's fee. |
| Who names the maker | Each call; **an option** | A token must not make the service call any URL. |

## A test that failed by chance

`whoever_refuses_to_go_on_the_other_gets_its_coins_back_or_is_paid` once ended with a side that was still `unwinding`. The test waited until one client saw every lock ended, took one round, and expected every side to have ended. But a client reads from any node at or above its own floor. So a claimer could read from a sequencer that was a block behind, and rightly see its lock live. The product was right.

| the old check | failures |
| --- | --- |
| On one core of a loaded machine | 0 of 46 |
| The same, with no pause before the last round | 0 of 8 |
| With one sequencer stopped for 80 ms in every 90 | 4 of 10. Each time that claimer's floor was under the block that returned its lock. |

The tests now wait for each side's state. Reading the rest for the same kind found four more: a search that could time out unnoticed, a funder that had to unlock in a given round, one that took no rounds while its grace ran after a halt, and a guide that had 12 s to agree to a lock. What remains is the product's own grace, which is 10 s at the tests' turns.

## What is left

- A claimer loses if its claim is not mined, and it is away from showing its secret until the refund, or with no disk until 36 blocks before that. A funder loses if it is away from its refund's height until the lock returns, and the claimer claims late. No watchtower acts for either, though an honest claimer unlocks for its funder.
- A claimer that can get its claim into the mempool and out again between the funder's looks, for all of 144 blocks, keeps the refund out (replacement cycling). One look at the claim gives the funder the secret.
- A swap that is off ties the claimer's coins up for 292 blocks. A funder can end that with `lock decline`, once its own refund or cancellation is buried, and nothing does so for it.
- The memo links a Quay account to its first Keelchain address, as its deposit addresses already do.
- Only the command line and Rust run a maker. The web wallet has no button for a swap, though its client can make one and the explorer shows each.
- A funder with no disk needs an indexer to find a funding that was dropped. Over 10,000 open locks of 0.001 coins, or more pages than 15 s can read, make that search fail, and it says so.
