# Replay protection

## The problem

A signed request must take effect once at most, and four things about Quay's users make the usual counter a poor fit.

- A busy wallet has thousands of requests in flight. They go to different nodes and reach the leader in any order.
- A request can be lost, and that must not hold up the ones behind it. For an operator, the one behind it may be a payout.
- An operator that has lost its disk must sign again at once, while requests that it has forgotten are still on their way.
- The record is state. Every replica holds it, hashes it whenever it changes, and sends it in each snapshot.

## Options

Only the last was built. The others were ruled out on paper, and their figures are derived.

| scheme | state | why not |
| --- | --- | --- |
| A counter for each account | 8 bytes | One lost request blocks all later ones, and the pool must park and sort the rest. |
| A bitmap of the last 8,192 nonces | up to 1 KiB | The window is a distance. A restarted node has to jump far ahead to be safe, which voids all that it still has in flight; two programs that share a key void each other all the time. |
| The highest 4,096 nonces, listed | 32 KiB for any busy account | The accounts that change in every block are the ones that are always at full size. |
| An expiry time in each request, and a table of unexpired ids | 600,000 rows at 10,000 a second and 60 s | Adds an insertion and a removal in the trie to each transfer's two writes. A halt longer than the expiry voids everything signed. |
| **Runs of spent nonces** | 19 bytes for a wallet that counts upwards | |

## What was chosen

An account keeps its spent nonces as sorted runs, such as 100–250 and 252–900. Any nonce outside them is usable, in any
order. When a late request fills a gap, two runs become one, so the record follows the number of *missing* requests and
not the number sent. Each run has the latest [expiry](expiry.md) of its requests, and can be forgotten after that. A nonce goes from spent to free
only when its request can't land again, which is the whole argument for safety.

`Signer` starts counting at a random number below 2⁵². No disk and no read are needed, an earlier life's requests stay valid, and programs
that share a key don't meet.

The first design had no expiry. It closed the lowest gap past 2,048 runs, and started signers at the clock so that they stayed above closed gaps. That
called unused nonces spent ([N300](bugs/N300-unused-nonce-called-spent.md), [N92](bugs/N92-kept-signer-loses-its-nonces.md)) and made signers collide
([N93](bugs/N93-two-programs-one-request.md)). The rest of this section is about that design; [expiry.md](expiry.md) has today's figures.

Measured on one core of a shared Xeon, after 200,000 nonces:

| the sender | encoded size | to spend one | to encode and hash, once a block |
| --- | --- | --- | --- |
| counts upwards | 12 bytes | 0.04 µs | 0.1 µs |
| loses every other request | 4,107 bytes | 2.1 µs | 17 µs |
| makes a new `Signer` every second | 8,204 bytes | 2.1 µs | 24 µs |

A random shuffle of 8,000 consecutive nonces landed whole, and one of 10,000 lost 1,186.

## One outcome for each request

A block that holds a replay is *invalid*; the replay is not recorded as refused. Otherwise a cheating leader could
include an accepted request again, and get a certified proof that it had failed. The same goes for a fee that is too low or
can't be paid, or blocks could be filled for nothing.

An overdraft is different, since it depends on the order within a block. A node turns a plain one away at the door, at no
cost. One that only shows in the block is recorded as refused, pays its fee and spends its nonce, so the sender has proof that it will never
land. A rejection at the door is no such proof: the request stays valid until its expiry, and could land if its account is topped up and someone sends it again.

A request's id leaves out the signature, so that a second valid signature can't make a second request. The price is that a cache
of checked requests must compare signatures as well as ids.

## Limits

- Accounts are not deleted yet. The fee is the only brake on making new ones, and half of it is [burned](burned-fees.md).
- To cancel a request before its expiry, land another with the same nonce and an expiry that is no earlier.
- Outcomes live in the block log, not the state. Once the block is pruned, or on a node that has just synced its state, sending the
  request again is still harmless, but the answer is "undetermined" and not the first outcome.
