# Signposts that can be relied on

## The problem

With Quay down, the twelve words find a later roster's address by its [signpost](changing-the-roster.md) on Keelchain. The third review found two gaps.
A captured Quay could show one user a roster with a made-up seal key, which nobody posts (finding 35). And anyone can pay the board: 0.013 coin of dust
slowed every wallet, and some thousands of outputs more were too much for a relay (34).

## Pay only what is posted

A client now makes an address under the newest roster whose signpost is 6 deep, or the founders'. It still derives that roster from the founders, so a signpost
adds nothing to what it trusts. If the captors post their made-up roster, the twelve words find it.

Until the newest is buried, an older roster stands in if it holds every operator that sits now. So an ejection, a departure or a new sequencer delays nobody. Our first
rule asked for just one operator in common, which is enough to sweep. But a newcomer might be the only honest operator, and an older address would not have its key. After a join or a
rotation, then, there is no new address until the signpost is buried, and with the veto on after any change of operators. Operators post in turns of 4 blocks, so that is about 7 blocks, or 4 more for
each cheat whose turn comes first (derived). Addresses that were given out earlier work as before.

## The flood

| option | why, or why not |
| --- | --- |
| A board that only operators can post on | No script can refuse a payment. A chain of outputs that each posting spends would do, but whoever holds its key can end it. |
| Signed signposts | A wallet with no Quay knows only the founders' keys, and all of them may have left. It would also have to fetch a posting to reject it. |
| Pages | Core's scan has none. A relay would scan again for each, and the wallet would still read it all. |
| **A price** | A signpost counts only if the output before it burns 0.001 coin on the board. The scan shows values, so a wallet fetches nothing for dust. |
| **A relay that sifts** | It reads its node's reply as a stream, and after 1,000 outputs drops those under that price. That also clears dust from a user's own address. |

A false signpost used to cost an output of no value. It now costs 0.001 coin, and operators pay the same once for each roster. `ferry wallet refund` asks about 1,000 addresses
in a scan, where it asked about one, and refunds under the rosters that it knows even if the board can't be read.

In the test, a restored wallet refunds a later roster's deposit through a relay, with Quay down and 15,000 dust outputs on the board.

## What is left

A relay answers [in pages](bugs/H9-false-announcements.md), and clients read 100 at most. Some 400,000 paid postings overfill those, for 400 coins burnt (derived). Clients behind a relay then say that they can't read the
board, and give no address under a later roster. A Keelchain node of one's own has no limit. At a flooded address, a relay may also hide payments under 0.001 coin.
