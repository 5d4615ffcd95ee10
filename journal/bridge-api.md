# The bridge's API, and a client in another language

An integrator wants "where is my deposit?" answered in one call, in words. Quay's state answers it in three or four rows of
postcard, and only the Rust wallet could read those. A web page has the same need, with one node to ask and no reason to
trust it. Operators serve the same API, so whatever we add must cost nothing until somebody asks.

Times are from a 32-core machine whose load average was about 35: a fair guide where they differ many times over.

## Named states that can be checked

| option | why, or why not |
| --- | --- |
| The node names the state, and the client believes it | A relay could say `minted` of anything. |
| The client reads rows and names the state itself | A withdrawal names its batch, which names its attempt, so that is three trips at three heights, and a page of history is a trip a row. Callers in other languages get nothing. |
| Quay stores the named state | `refundable` and `reclaimable` come with time, so every block would have to visit every open crossing. |
| **The node names it, and on request adds the rows that it used** | One trip, at one height. A caller with a node of its own ignores the proof. The client works each field out again, and a row that is missing from the proof counts as a lie. |

The price is the same rules in two languages. One field joined the state: a refunded deposit now records its block.

Two things stay on the node's word. Telling an unburied Sweep from an unburied Refund takes the plan's row, which lists up to
500 deposits, and neither state is final. And nothing proves that a list of deposits is whole. A list of withdrawals is, since
each row names the one before it, except just after a cursor whose row Quay has forgotten.

A trap: a batch's `mined` may be a Void, which pays nobody. The Rust wallet asks Keelchain for the transaction; a node has
only Quay's state, so it looks at who made the attempt.

## Deposits by account

Quay has no such table. An address lists its last 16, under an id that needs the refund key. At the peak, with real
timeouts, the state holds about 864,000 deposits (derived: 500 a block, kept for 1,728). Measured on a table of that size:

| option | cost |
| --- | --- |
| A table in the state | Two more writes to the trie for each deposit, on 52 nodes, asked or not |
| An index fed by each block's events | A task on every node, which must be rebuilt whenever it lags or a snapshot is installed |
| A scan for each call | 53 ms |
| **An index that catches up when asked** | 454 ms for the first call, 2.2 ms after 500 new deposits, 1 µs after none |

The tables are persistent maps, so the index keeps the table as it last saw it and asks for the difference, which skips
whatever the two share. It can't miss a block, because it never looks at blocks. A node that was asked once holds on to one
old copy of the table until it is asked again.

Pages are made one at a time, apart from the four workers that feed blocks to followers. Sharing those would have let four
first calls stall every operator behind a sequencer for half a second.

## Pushed status

Events would be the obvious source, but the states that users wait for have none: a payout being mined, a timeout passing,
a reorg. So a stream makes its first page twice a second and sends what differs. Each event is a whole crossing, so there is
no queue to bound and no gap to resume. A node serves 256 streams. The cost is a window: a program with more than 100
crossings in flight must page.

The client uses an event only as a bell, and then reads with proofs. It also reads every 5 seconds, as silence can't be checked.

## Keeping two languages in step

We first meant to check a file of vectors in. But it would stay green until somebody thought to regenerate it, and the formats
were moving. The Rust test writes it afresh on each run instead.

The surprise was in outcome proofs. The trie puts rows of certain tables near one another, going by a key's first byte, and it
applies the same rule to request ids. So a client that knows only the tables that it reads fails on a few requests in 256, at
random. Within minutes of the client's first version a new table had joined that list. The vectors now cover every first byte.
It would be cleaner for outcomes to have no neighbourhoods; we left the format alone.

In JavaScript, checking 9 votes takes 22 ms of CPU, so a header is checked once and remembered. The joint key and rescue tree of
40 operators take 119 ms, once for each roster; a user's address on top of those takes 2 ms.

Rereading the client as an attacker found two holes of one kind: hexadecimal has several spellings, and they hash alike. A node
could put a true header's parent in capitals, which the client took for a rival block, and so stop it for good. And it could list
one deposit again as `…:00`, with a good proof, for an exchange to credit twice.

## Paying a CSV once

| option | why, or why not |
| --- | --- |
| Mark a row when it is paid | A crash between the payment and the mark pays twice. |
| Look in the history first | A request that is still on its way isn't there, and two rows may be alike. |
| Make the nonce from the row's id | It needs no journal. But an account keeps 2,048 runs of nonces and then closes its lowest gaps, so scattered ones would in the end spend nonces that were never used. |
| **Save the signed request, then send it** | It lands once at most, however often it is sent. |

Notes are written to a draft and then hard-linked, which fails if the name exists. So two runs at once agree on one request, and
there is no lock for a crash to leave behind. A rejection proves nothing, so a higher fee cap is signed under the *same* nonce.

The test kills it before, during and after every write and every send: 22 points for two rows, each followed by a second run
and a count. A control deletes the journal and sees the double payment. One case stays open: if nodes have pruned the outcome,
a spent nonce doesn't say whether the request was accepted or refused. The example then says so, and pays nothing.

## What the fuzzer found

Schemathesis reads `/openapi.json` and makes about 2,750 calls to each of a relay and a sequencer. It can't guess a 32-byte name,
so hooks swap real ones in, and the test fails unless every route that reads has answered 200. It found no crash, and:

| finding | what we did |
| --- | --- |
| The document called every integer signed, so true heights were "invalid" | It gives their real ranges. |
| It allowed an action with several variants at once | It doesn't. |
| **A request signed with all zeros, for the account of all zeros, landed** | That is ZIP 215 working as designed: a key of small order accepts any message. So that account is anyone's. The client won't send to such a key, and the guide warns. Quay's rule is unchanged: refusing the signature would burn the coins, and not return them. |
| `5.0` is an integer to a schema, and is refused as an amount | Kept, since it most likely means coins. The hooks drop the point. |
| A refund key that is off the curve is a 400 | Kept, as no schema can say that. The hooks use a real key. |
| 503 for a `min_height` in the future, and 422 for an amount out of range | Both are meant. A check of our own allows each only with such a cause. |

With four workers the fuzzer itself crashed in Python 3.11's parser, so it runs with one. It leaves out the three streams, which
never end. The byte-level fuzzer damages calls to those.
