# The price of a connection

## The problem

The limiter charged a connection a flat 24 KiB, and a call only while it lasted. The HTTP library keeps, for each HTTP/2 connection, tables of streams and of waiting frames, a table of headers, and buffers. They grow to fit the
busiest moment and never shrink. [N980](bugs/N980-a-flood-of-documents.md) was the mild form, and [ST1](bugs/ST1-idle-connections.md) the bad one.

We began by measuring, with a counting allocator, what one connection makes the server hold. That is `node-runtime`'s `prices` test. All figures are KiB.

| on one connection | cost before | price before | cost | price |
| --- | ---: | ---: | ---: | ---: |
| HTTP/1, a call with a long head that lasts | 56 | 47 | 47 | 107 |
| HTTP/2, no call | 42 | 24 | 33 | 52 |
| One call | 46 | 24 | 37 | 52 |
| 1,000 calls at once, all finished | 1,146 | 24 | 1,071 | 3,102 |
| A body of 1,025 frames of a byte | 445 | 24 | 436 | 732 |
| 513 calls, each reset at once | 570 | 24 | 561 | 1,641 |
| 33 streamed answers of a byte a piece | 4,336 | 288 | 143 | 413 |
| 100 lasting calls, 16 kB apart | 1,231 | 850 | 431 | 1,237 |
| 120 entries in the table of headers, 16 kB apart | not measured | 24 | 810 | 7,625 |
| A head over six frames that never ends | 206 | 24 | 213 | 703 |

The last five were in no report. We found them by reading the library: a path or a host name is a slice of the read buffer, and so keeps all of that buffer alive.

## Options

| option | why, or why not |
| --- | --- |
| A higher flat price | The worst case is over a hundred times the usual one. |
| Few streams and a small window for strangers | A relay is a stranger, and would upload 64 KiB a round trip. It also leaves the table of headers. |
| Charging for the most calls that there have been at once | Half of the rows above make one call, or none. |
| Counting what a connection's task allocates | Other tasks free it, and it needs an allocator of our own. |
| Closing a connection that is idle after a burst | One lasting call keeps it from being idle. |
| **Looking at the frames as they pass, and charging for the peak** | Chosen, and the only one built. The library does nothing that the socket doesn't show. |

## The design

`limiter/footprint.rs` turns the frames' heads into a price that never falls. A connection reads about 16 KiB in one poll, and pays before the next. One that can't pay is closed, but only if neither greedier parties nor its own party's idle connections can make room.
Three things bound what is held, so that it needs no price: a call copies its path and headers out of the read buffer; only two pieces of an answer wait to leave; and the connection's future is boxed where it is made.
That future had been copied through three `async` blocks, which was 9 KiB of each connection.

## What it costs

- 128 MiB holds about 2,500 idle HTTP/2 connections, where it was said to hold 4,096. HTTP/1 still gets 4,096.
- A relay with TLS plans for 116 KiB a listener, not 88.
- Most prices are about one and a half to three times the cost, since the library's tables double. Scattered entries in the table of headers are charged nine times theirs.
- At a full server, a caller whose connection must grow is hung up on. It used to get 429.
- Each call copies its head once more, and each frame's head is read twice. That was not timed.

## Wrong guesses

- That a full server could simply close the connection that has to grow. The case that showed ST1 then broke on a reset: a caller's idle connections kept the budget, and the one that it was using was closed.
- That any entry in the table of headers keeps its buffer. Ordinary values are copied, and only those such as `:path` and `:authority` do. The first version of that test showed 60 KiB, and proved nothing.
- That announcing a table of size zero would end that. The library takes the size as a limit on the caller's own updates, and a caller needn't send one.
- That a call with no path is reset. It is served, so the test sends a forbidden header.
