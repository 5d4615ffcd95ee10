# Which end of a link dials

## The problem

A stress test delayed the packets between sequencers below TCP. At round trips of 250 ms, four sequencers formed none of their six links in 100 s, and twelve took 59 s to make a block
after a cut. Nobody cheated and nothing was lost. The harness's `slow` fault had hidden it, since its proxies connect at once and delay only what follows.

commonware's link layer has one slot for each peer. A dial holds the slot from its start, and a call from that peer is refused while it is held, and for a cooldown (250 ms here) after it was taken.
A refused dial lasts two round trips: one for TCP and one for the greeting. Once that exceeds the cooldown, both ends always hold their slots.

## Options

| option | outcome |
| --- | --- |
| A longer cooldown, with the jitter that commonware adds | Ruled out by reading. The cooldown refuses callers too, so the slot is still free only about a third of the time, and a handshake needs it free at two moments |
| A random backoff in our own `dial` | The same: a dial that fails at once has taken the slot, and starts a cooldown. It works only with no cooldown, which is what limits a peer that reconnects at will |
| Only the lower key dials | The stress test measured 6 s at 300 ms. But a sequencer behind a NAT, or one whose peers have its old address, works today by dialling out, and would lose up to all of its links |
| **The lower key keeps dialling. The higher dials for 0.6 s at its start, at a handover, and then every 8.6 s** | Built |

The 8 s outlast a dial that is never answered (5 s), so even a firewall that swallows the higher key's calls leaves the slot free for 3 s at a time.

commonware accepts a *secondary* peer and doesn't dial it, so the rule only moves peers between its two lists. The engine must not see that: it asks only primary peers for blocks, and keeps only their proposals.
So it gets its list of peers from `dialling::Peers`.

## Evidence

`twelve_sequencers_400_ms_apart_link_from_cold_and_after_a_cut` holds each new connection for a round trip too. All 66 links were up 2.0 s after the last process answered, and 1.3 s after a cut ended.
The programs of bb0feab3 fail it. `a_sequencer_that_nobody_can_dial_links_to_all` is what the third option would fail.

## What is left

A link that only the higher key can open takes up to 8.6 s to come back. Past round trips of about 1.5 s, a handshake no longer fits the 5 s that a dial may take.
