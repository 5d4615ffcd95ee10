# Clock steps

## The problem

An independent review set the clocks of running sequencers back by 90 s, and Quay stopped for 177 s while every node called itself healthy.
commonware takes deadlines and rate limits from `Clock::current`, which on tokio is the wall clock. After a step forward of an hour, block time
stayed an hour ahead. A block can't be older than its parent, so time then stood still, and no signing plan could time out.

## Timers

The whole sequencer runs on a wrapper of the runtime whose clock is the wall clock at the start plus the monotonic time since. The wrapper that
[slows the engine's timers](pacing.md) became general, and serves both.

That alone would have broken something that worked: a node started with a wrong clock would keep it, and its peers would refuse its handshakes
for good. So a handshake's timestamp is no longer checked. The check only spared the answer to a replayed first message.

## Block time

Only the last option was built. The others were ruled out on paper.

| a leader dates its block by | why not |
| --- | --- |
| The monotonic clock alone | Sequencers that started an hour fast stay so. Restarted with the right time, they refuse each other's blocks. |
| The wall clock, followed at a tenth of a second a second, and voters check against the same | With 4 of 12 clocks set back, those four refuse every block after 20 s. |
| The median of the peers' clocks | New messages, cheats can split it, and it follows a step that all share. |
| Its parent's time plus the time elapsed, and voters allow 2 s more | The 2 s add up with every block, so a leader can run time many times too fast. |
| **The wall clock, but no later than the monotonic one, and no slower than 9/10 speed** | |

Voters allow 2 s past the later of their two clocks, so no step makes them refuse an honest block. A step forward moves nothing. After a step
back, block time loses a tenth until it meets the wall clock, so an hour is repaid in ten, and timeouts meanwhile last 11% longer (derived).

A node that starts behind Quay's time sets its monotonic clock by a certified block. The first design did so for any lag over the 2 s. A cheating
leader could then date a block just out of the slowest voters' reach, lift them above the rest, and repeat. So the lag must be 6 s, which a
quorum's vote can't open between clocks that agree.

A node that starts ahead of Quay's time sets its monotonic clock back when the wall clock is corrected, unless a certified block has borne it out ([N33](bugs/N33-no-alarm-after-a-fast-start.md)).

## Measured

Twelve sequencers ran under load on one machine, whose real clock was stepped every 12 s.

| step | none | +1 h | back to right | -1 h | back to right |
| --- | ---: | ---: | ---: | ---: | ---: |
| longest gap between blocks | 0.19 s | 0.12 s | 0.12 s | 0.13 s | 0.11 s |
| blocks | 348 | 347 | 363 | 355 | 345 |
| `clock_wrong` | no | yes | no | yes | no |

## What is left

- A node that has once been an hour ahead allows blocks that far ahead until it is restarted. It takes 6 such nodes and a cheating leader to use that.
- A sequencer started with a fast clock loses its turns until the clock is corrected. It raises `clock_wrong` after two minutes.
- If all were started slow, block time stays slow until one is restarted. They raise `clock_wrong`.
