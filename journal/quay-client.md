# A client that trusts no single node

A client must always see its own accepted requests, while up to three sequencers and any relay may be down, behind
or lying. One process also has to act for 400,000 wallets. Proofs settle whether an answer is true. They leave open
whether it is recent, what to make of a "no", and what to do about silence.

Figures marked *busy* are single runs of `ferry quay-bench --rate 4000 --seconds 12 --wallets 50000`, with one feature
patched out, on a 32-core machine whose load average was from 39 to 115. Their CPU times are a fair guide; their waits
only where they differ many times over.

## Recent enough: a floor

| option | cost of a read | why not |
| --- | --- | --- |
| ask 4 nodes and take the newest | 4 calls | The one honest node among them may be the one that lags. |
| stay with the node that confirmed the write | 1 call | It may be the liar, or die. |
| **name the highest height seen, and check the answer's** | 1 call | chosen |

The first two were ruled out by reasoning, not built. The floor rises before a caller hears of its outcome, so there is
no moment at which it could read below its own write. It rises only on a checked certificate: otherwise a liar could
name a huge height and make every later read wait for ever. All wallets in a process share one floor. A node that is a
block behind waits up to a second for it, where refusing would have sent most reads round to a second node.

With the check of the answer's height patched out, both tests in `cluster_quay/liars.rs` fail.

The floor doesn't promise that a read shows *someone else's* latest write, and a new client has no floor at all. Hence
`refresh`, which asks every node.

## A "no" has no proof

A rejection leaves nothing in a block. Believing the first one lets a single node censor a client: with that rule
patched in, the test among liars failed on a request 6 ms into its load. Four alike must include an honest node's.

Four are not enough for "that nonce is spent" or "I know no such request". An honest node that copied a snapshot has the
spent nonce but not the outcome. Two of those and two liars would hide an outcome that eight others hold, so these need
nine. The price is up to nine calls in a row, on a path that honest traffic seldom takes.

The same reasoning shaped the relay. The simple relay hands back a sequencer's verdict, but then four honest relays can
all repeat one liar. So a relay judges by its own state, and sends the request upstream through this client.

### Four true "no"s can still be wrong

`scenarios/check/peak-turned-away.toml` found 6 of 20,857 withdrawals that were debited and paid after their client was told "no room",
with no cheat involved. One node pooled each just before the room ran out. The client lost patience, four others truthfully said no,
and the next Keelchain block made room for the pooled copy. We had assumed that only a cheat would keep a request.

| option | why not, or why |
| --- | --- |
| Wait for every node that was sent it to say no | One silent node turns rejections into 30 s timeouts. And the first node's "no" doesn't speak for the copies it forwarded. |
| Have pools drop a request the moment a state excludes it | A check of every pooled request at every block, and an overdraft is admitted anyway, to land as refused. |
| Pause, and send the request again | Tried. None of 22,017 rejected withdrawals was paid on seed 1, but the longest wait rose to 14 and 13 blocks on seeds 1 and 2, over the limit of 12. Each resend could be doubted in turn, so some got in after 7 or 12 s, three blocks late and at the back of a full queue. |
| **Pause, and look up the outcome** | Chosen. It makes no new copy, so it pauses once. Both seeds pass: none of 19,761 and 20,310 rejected withdrawals was paid, and the longest waits were 12 and 11. |

A rejection that can pass is returned at once only if every node that was sent the request rejected it or plainly took nothing.
Otherwise the client pauses for 3 s, or longer while confirmations are slow. Pools already drop what they no longer admit after 500 to 750 ms, so by then each honest
copy has landed or gone. A silent node costs that one pause, and one that refuses the connection costs nothing.
At the deadline the outcome is unknown, and the client says so. Relays had the flaw twice over: they said no to a request that they were
still sending upstream, and kept sending it. Now they do neither.

This rests on time, not proof. A copy deep in a long queue, in a paused node or in a stalled Quay can outlast the pause, and a cheat can keep one for ever.
Only reusing the nonce is safe against those. The TypeScript client has no such pause: it asks one node at a time and gives each 10 s, so it
is exposed only if a node takes a request and then breaks the connection. Its wallet reuses the nonce.

## Silence: ask another, and keep waiting

A killed node refuses the connection, which costs nothing. A paused or cut-off one says nothing, and looks like a slow
network. With one sequencer of 12 paused, not the leader (*busy*):

| | p99 | longest wait |
| --- | --- | --- |
| wait until the connection fails | 11,550 ms | 15,240 ms, when the node was resumed |
| a second node joins after 750 ms | 464 ms | 1,056 ms |

The first attempt is kept, because when Quay itself stalls, all nodes are equally slow and hanging up only wastes work.
Patience grows by half each time, so a halt doesn't become a flood. A node that is overtaken is shunned for 1 to 16 s,
but is still used when no other is left.

A stream of blocks can't tell a quiet chain from a source that holds blocks back, and a heartbeat wouldn't help, as a liar
can send those. So the stream asks a random node for its newest header twice a second, and leaves a source that doesn't
deliver that height in time. The same look is what shows a follower two certificates for one height.

## Cost

At 4,000 transfers a second (*busy*):

| | the client's cores | the sequencers' |
| --- | --- | --- |
| as built | 0.45 | 5.1 |
| a call for each request | 0.72 | 5.5 |
| every certificate checked again | 0.57 | 4.5, with a fifth fewer blocks |

Requests within 2 ms of each other share a call, a batch check of signatures and a certificate, and a lone request leaves
at once. We had expected both features to be essential. At this rate they save a third and a fifth of the client's time,
and sequencers hardly notice. On an idle machine the whole load generator, which also signs, takes 0.96 cores at 10,000 a
second.

The cache has a trap. When a header is known, the certificate that came with it is skipped, and may be junk. So the
evidence, and the blocks handed to a follower, always carry the certificate that was checked.

## The server's memory, and a wrong guess

Counting calls bounds nothing when one call may hold 8 KiB or 2 MiB. So all calls draw on one budget of 128 MiB: for a body
as it arrives, and for each piece of an answer until the socket has taken it.

We believed that this was complete, as the flood test passed with 1 GB of unfinished bodies and 200 readers that never
read. Reading the code again showed that a stream of blocks loaded 256 KiB of them and paid for one block at a time. HTTP/2
lets a caller grant no room for an answer, so the rest could stay for free. A new test with 2,000 such calls took a
sequencer to **986 MiB**. Streams now hand over all that they hold at once, and the same test peaks at **227 MiB**.

What is left: the budget is first come, first served, so a flood makes one node answer `busy` and clients go elsewhere.
Asking for old outcomes reads whole blocks from the disk, four jobs at a time, and other callers queue behind that.
