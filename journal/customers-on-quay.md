# Customers on Quay

The service gave each customer the next key of a descriptor, and only its database knew which was whose. A standby or a backup therefore [credited newer customers' deposits to nobody](bugs/W1-standby-credits-nobody.md).
Our guide hid that, by taking its backup after the last sign-up.

## Options

| | Same address from any copy | Knows whose a deposit is | Costs |
| --- | --- | --- | --- |
| The caller numbers its customers | Yes | By number | Every back end must change, and keep small, dense numbers. It is the simplest. |
| Return the number, and take it back after a restore | If the caller does so | By number | Today's programs stay unsafe. |
| The key's path is a hash of the reference | Yes | Only once it is asked for that reference | A wallet could no longer find refunds from its words alone. One level of a path has 31 bits, so 10,000 customers collide once in 43 cases. |
| Hash into a small range, and mark each claim with a second address | Yes | Only once it is asked | Twice the openings, and about 30 reads a customer |
| A memo on a transfer to itself | Yes | Yes | It needs a key and coins, which a watch-only service and a new account lack. |
| **The opening carries the reference, encrypted** | Yes | Yes | A rule, and up to 256 bytes for each open address |

Only the last keeps today's calls, refunds from the words alone, and old customers' addresses. None of the others was built.

## The design

`open_labelled_address` opens an address and stores its label, unless it has one. The label goes when the address is evicted, so the list's bound holds for both: at most 128 MB more, if all 500,000 have the longest. A reference of up to 32 bytes takes 60.

- **Rows come only from Quay.** To claim keys, a copy opens them with labels, and then reads which labels they have. Whoever lost a race learns the winner's customer, and tries the next key. So no copy needs to know whether it won.
- **A claim opens only a closed address.** Else it could label one that 2212981f had just given to somebody else. Customers from before labels get theirs at the next renewal.
- **The key is derived from the descriptor**, which is the one secret that all copies share, watch-only ones too. It is ChaCha20-Poly1305 with a key for each address, so a stranger's label, or one that is moved, reads as none.
- **The feed reads the label of any deposit that it doesn't know** before it lists that deposit, so a standby needn't have caught up.
- **Calls that wait for their turn share the next claim**, since a claim takes a block.

## Under faults

Three copies on a devnet were asked for overlapping customers by 12 clients for a minute. One copy was killed every 3 s, and every second one came back empty. Quay was halted now and then.

Our first guess was that a copy could answer as soon as it had read a customer's label. No address went to two customers, and 300 deposits were credited rightly by four copies. But 11 of 8,143 customers got two addresses: a slower claim of a lower key landed later, and the lower key counts.
A copy now answers only once every lower key is open. None of 8,955 customers then got two, and 26 of 19,731 keys were wasted.

| one run each, on a busy machine | 2212981f | with labels |
| --- | ---: | ---: |
| 10 sign-ups in a row | 0.68 s | 0.67 s |
| 500 on 100 connections | 2.6 s | 2.3 s |
| 10,000, in calls of 1,000 | 11.1 s | 12.9 s |
| An empty copy starts, with 18,947 customers | | 3.2 s |

## What is left

A flood of 375,000 openings evicts unpaid addresses with their labels, and a stranger can then reopen one with a label of its own. It can do the same under a new roster. A copy that has the customer loses nothing by that. One that lacks the customer lists the deposit with no reference, as before.
So backups still matter, and a standby that runs copies new customers every 10 s.
