# A thin link is slow, and not dead

## The problem

The links' timeout of 5 s bounded a whole message, so a 4 MiB block needed 7 Mbit/s to each peer. We thought that this was all. With that mended, real processes behind a thin link still never recovered, for four more reasons.
Each was a retry that threw away what was on its way, and asked for another copy.

The runs are of `scenarios/trade-offs/thin-members.toml` and `thin-quorum.toml`, or earlier forms of them, in the dev profile on a busy machine. Each has a burst of 8,000 transfers, about 1.1 MB.

| cause | change | before | after |
| --- | --- | --- | --- |
| A message had 5 s | 16 KiB have 5 s to be read, and 128 KiB have 60 s to be written | 7 Mbit/s (derived) | 4 MiB cross 64 kbit/s, in a unit test |
| A fetch had 500 ms, and a late answer was dropped | Fetches have a clock of their own, which slows when more peers' echoes are late than cheats explain | At 3 Mbit/s, a sequencer took in 23 MB in 75 s, and gained no block | It was level within 25 s in one run, after 5 MB, and within 65 s in another, after 18 |
| Overdue requests were resent four times a second | Once for each confirmed block | 2 Mbit/s to each peer during a stall (derived) | Nothing during a stall |
| A block that outlasted the longest timeout was proposed again for ever | While the links are clogged, a block has at most twice its parent's requests, or half of them if Quay is stuck | | Not measured by itself |
| A follower left a source that took 150 ms, and then raced four over the same link | It times a source in the middle of a frame, and stays once more nodes have been slow than can cheat | A block had to arrive in about 16 s, on a quarter of the link (derived) | At 1 Mbit/s an operator was level within 80 s |

## Telling a thin link from a cheat

Both are slow over a block. Any fixed least rate that suits a thin link would let a cheat hold an operator back at that rate, and have it suspended. So both rules count: if more peers are slow than can cheat, an honest one is, and the
link is to blame. The price is that a cheat who sends part of a frame now holds a follower for 150 ms more, and each further cheat in a row for twice as long.

## What failed

- **Comparing a source with the best of the others.** What an abandoned source has sent still arrives, so the second had half of the link and the third a third. Each seemed slow, and the operator got no block in 50 s. The bar is now a share of the best rate, and halves with each source that is left.
- **Slowing the fetches only while echoes were missing.** Between small answers the echoes do come, late, so the clock went back to 8 s at most, with 300 fetches open. That is the "before" of the second row. It now also follows their round trips.
- **Sending every request to every sequencer when they are far apart**, to take the signatures' checks out of the view. It showed no gain, and it doubles the bytes.
- **Our first scenario** had one Keelchain node, so the members' calls to it filled the link.

## What is left

When every quorum needs the thin link, Quay gets through, but slowly. At 4 Mbit/s the burst took 60 s, with a stall of 27 s, and 145 requests were refused.
Users resend each batch to other sequencers every few seconds, over the same link.
