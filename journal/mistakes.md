# Mistakes that must cost a user nothing

An independent review used the wallets as a newcomer would. It changed one digit of an account fifteen times, and all fifteen
payments went through. It pressed Ctrl-C, ran the command again, and paid twice, straight after the wallet had said that the first
payment had landed. Our tests had only users who typed what they meant, and who waited.

## Accounts

| option | why not |
| --- | --- |
| Ask before sending | People say yes to 64 digits that they can't check. Scripts can't be asked. |
| Refuse what is not a point on the curve | The TypeScript client did. Half of all typos are points. |
| Refuse an account that doesn't exist | The first payment to anyone is to such an account. |
| Hex with a checksum in the letters' case | Lost by anything that changes case, and a txid still passes. |
| **bech32m, after `quay1` or `tquay1`** | Chosen. Any four wrong characters are caught, and every Bitcoin library has it. |

The prefix names the *kind* of network, as Bitcoin's does. Putting the network's id in the checksum would tell two real bridges
apart, but no stock library could then read an account. An account's key is the same on every network, so such a slip loses nothing.

Where does the checksum stop? We first meant to put it in signed requests too. But the signature covers the payee, so by then the typo
has been signed, and the node could only check the client's own encoder. So requests, blocks and proofs hold the bare key, and all that a
person types or reads holds the address: both wallets, the client's functions, the API's paths and its answers. None of them takes a bare key any
more, since one that did would bring the typo back.

## Running a command again

The wallet already saved a request before sending it. The flaw was what came next: it settled that request, and then did as it was told.

| option | why not |
| --- | --- |
| Stop after settling, and need `--again` | A loop that retries until success never ends. It misses a withdrawal that was confirmed and then interrupted while waiting. |
| Refuse the same payment for an hour | A clock, and a guess. Paying the same person twice is sometimes meant. |
| **Finish the interrupted command** | Chosen. |

A payment stays in the wallet's file from before it is sent until its result has been *printed*. A command that finds its own payment there follows
that one and says so (`"resumed": true` in JSON). One rule then serves deposits, payments and withdrawals, and needs no flag. The price: someone who
interrupts a command and really wants a second equal payment must add `--again`, and is told so.

## Whose "no" counts

Nothing proves a refusal, so a client counts them. It counted all 52 listed nodes, though 39 operators may cheat and any number may be gone. Four lying
operators could refuse for Quay, and four dead ones could keep a wallet from ever having a verdict. Now only the sequencers are counted. That would have brought
the second fault back once four sequencers had been replaced, so the Rust client follows each seat to its successor.

## Retired keys

A client started from the founders in every run. A quorum of retired keys could show it a false header in one round trip, while honest nodes needed two to show their
handovers. Its floor then stayed at the false height, and honest nodes looked behind.

Now the floor belongs to the newest committee known, and falls to that committee's last block when a handover is learnt. `refresh` asks every node for handovers first,
wallets save them, and a follower starts from its replica's. Retired keys can also sign a false *handover*. A new client that is shown two stops, as for a fork:
nothing in the two chains says which is Quay's. So retired keys can still stop a client that has never been online, but not deceive one that hears from an honest node in time.
The first form of these cures had holes, which [the next review](reviews-of-the-cures.md) found.
