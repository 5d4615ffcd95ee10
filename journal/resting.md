# Resting: an idle bridge idles

## The problem

With the shipped 30-second turns and nothing to do, Quay made 1.6 blocks a second, or 50 million a year. An independent study found that a sequencer then wrote 9 TB a year, and an operator 5.

An empty block did four jobs, and any cure has to keep them all:

1. It showed the voters that the leader was alive, within 1.2 s.
2. It showed clients and alarms that Quay had not halted.
3. It gave a fresh date to whoever needed one: a node that has just started, a rejection, a statement.
4. It moved work that goes a block at a time, or by Quay's clock.

## Options

Only the last was built. The others were ruled out by reading, and by counting a block's writes.

| option | against |
| --- | --- |
| Keep the blocks, and append them to a plain log | A sequencer syncs 12 files a block, all inside the engine. It would help only operators' disks, and nobody's traffic. |
| Lengthen the leader's timeout | A request that meets a dead leader waits 30 s, not 1.2. |
| Each voter stops its timer until it has work of its own | Voters differ on whether there is work. One that wakes alone skips an honest leader, which a bare quorum can't afford. It needs a gossip of wakings, in every view. |
| No blocks at all | A client can't prove that Quay is alive, and no request ever expires. |
| **The leader says that it rests, where it would have made an empty block** | Chosen. |

## The design

**The leader rests** once 8 blocks in a row have left the state's root unchanged, its pool is empty, no Sweep plan awaits the clock, and its last block is confirmed. At each 600 ms heartbeat it then sends a 9-byte word, with no vote and no flush.
It still proposes at once when work comes, and in any case after 15 s. Each turn opens with a block, so a turn has two. With turns under 15 s nothing changes.

**A voter takes that word as it would an empty block**, and restarts the view's timers. The engine has no call for that, so [its clock](pacing.md) is held for as long as the view has lasted.
So a dead leader is found as soon as before. A cheat gains nothing, since it could make empty blocks: [complaints](request-streams.md) end its turn if requests wait.
The word counts for nothing in a turn's first view, which no complaint can end, on a block that is not confirmed, or after 15 s.

**Anyone can wake Quay** for four blocks, by `/v1/binary/wake`. The worst that a flood of those does is the old pace. A voter that refuses the word wakes Quay too, since it has most likely missed a certificate. So does a sequencer that [rejoins](pipelined-views.md).

### What had leant on empty blocks

| what | what a rest would have done | now |
| --- | --- | --- |
| A rejection waits 3 s for a fresh block | `behind`, in place of the reason | It wakes Quay. So do a statement, a wallet that suspects a halt, and `upgrade`. |
| A follower that starts while any node is away needs the next block | Unready for 15 s | It wakes Quay. |
| Operators wait for each other by the median gap between blocks | A minute for each place in line, on the first withdrawal | A rest clears that median. |
| The wallet service dates a first request 15 s after Quay's time | Expired before it was sent | It adds a rest. |
| Followers check their source every 150 ms | Half of an operator's traffic would have stayed | Every 2.5 s, and at once if a caller names a later block. Otherwise a cheating source could have an honest signer struck. |
| After 1 to 5 s with no block, nodes ask their peers for handovers and rules, and show them their newest block | More calls than before | Not while the leader is heard to rest, or the sequencers answer with a quiet head. |
| The governor calls Quay starved by its last 8 blocks; a report of a stall counts after 4 s | Reads shed for two minutes; a late warning | The 8 unchanged blocks come first. |

The roll of members is called a third as often, so each is called once a second. An operator with nothing open decides once a block, and its vetoer looks once a second.

## Results

`ferry bench scenarios/idle.toml` has 12 sequencers, 40 operators and 10-minute blocks. The old and the new build ran side by side, once, on a machine that other work overloaded. The old one also lacks request streams, light operators and pipelined views.
Each figure is a node's mean over 600 s with one Keelchain block: CPU from `/proc/PID/stat`, writes to ext4 from `/proc/PID/io`, and TCP payload both ways from `ss -tinp`.

| | before | after | times less | aim |
| --- | ---: | ---: | ---: | --- |
| Blocks a second | 1.58 | 0.098 | 16 | |
| A sequencer's writes, kB/s | 261 | 27.7 | 9.4 | 10: **just missed** |
| An operator's | 81 | 7.1 | 11 | 10 |
| A sequencer's traffic, kB/s | 65 | 14.4 | 4.5 | 3 |
| An operator's | 11.6 | 3.4 | 3.4 | 3 |
| A sequencer's share of a core | 2.66% | 1.25% | 2.1 | 3: **missed** |
| An operator's | 1.16% | 0.46% | 2.5 | 3: **missed** |

A watcher is unchanged, at 0.12% of a core. In a minute of pure rest, with 0.066 blocks a second, a sequencer wrote 22 kB/s, or 12 times less.

What is left of the CPU is waking up: about 150 times a second at a sequencer, and 70 at an operator. By the code's timers, the largest parts are the links' dialler (40 a second), pings and streams' reports (22 messages each way), and the API limiter's samples (10). We changed none of those.

With a transfer about every 20 s for ten minutes, again side by side, the median confirmation took 52 ms before and 41 after, and the longest 137 and 150.
In the simulator, `simulated::resting::` confirms a transfer within 200 ms at each point of a rest with three sequencers down, and passes over a vanished leader within 1.3 s.

| step, each measured over a minute or so | a sequencer's writes | its traffic | its CPU | an operator's CPU |
| --- | ---: | ---: | ---: | ---: |
| Before | 226 to 258 | 68 | 2.5 to 2.8% | 1.1 to 1.2% |
| Rests of 10 s, and fewer checks, roll calls and decisions | 30 | 26 | 1.73% | 0.62% |
| Rests of 15 s, and no questions about rules | 22 | 16 | 1.38% | 0.55% |
| No questions about handovers | 23 | 14 | 1.18% | 0.44% |

### Again, at 569fc87e

The released 0.3.0 ran beside it, on a machine that was overloaded again, with a load average of 138 and CPU stolen by its host. Both builds took about twice the CPU above, so only the ratios count. These are 170 s of rest, after the first block, and traffic includes calls to Keelchain.

| | 0.3.0 | 569fc87e | times less | aim |
| --- | ---: | ---: | ---: | --- |
| A sequencer's writes, kB/s | 210 | 23.2 | 9.1 | 10: **missed** |
| An operator's | 80 | 6.8 | 11.8 | 10 |
| A sequencer's traffic, kB/s | 52.5 | 15.5 | 3.4 | 3 |
| An operator's | 12.8 | 6.7 | 1.9 | 3: **missed** |
| A sequencer's share of a core | 5.97% | 3.03% | 2.0 | 3: **missed** |
| An operator's | 2.05% | 0.91% | 2.2 | 3: **missed** |

An earlier 350 s gave much the same ratios. While the load was near 300, sequencers listed each other and rested less, and saved only a third of the CPU.

A sequencer still wakes 130 to 150 times a second, against 320, and an operator 65, against 130. At a hundredth of the peak, a profile of ac41d7b0 had 35 to 42% of their CPU in the kernel, mostly switching tasks, and no function of ours over 3%.
So the aim needs fewer timers. The sequencer's largest is the dialler's 25 ms, which runs though every link is up. The rest are many polls of 250 or 500 ms: catching up, handovers, tending, rules, and in an operator, shares, dealing and announcements.

In 30 s of two operators, calls to Keelchain were 1.5 and 6.2 kB/s, and all else was 0.9. We didn't find which calls, or why an operator's traffic is twice that of the first run. [Later work](waking-together.md) did, and cut its timers.

## What went wrong

- **We first rested for 10 s**, and a sequencer's writes fell only 7.5 times. Each turn skips to a new file of the engine's cache, which costs about two blocks' writes however few blocks it has. The rest also ended a heartbeat early, which made a fourth block in each turn.
- **The first build sent as many packets as the old one.** A sequencer that had no block for 5 s asked all 52 members about new rules, and after 2 s about handovers. We had taught followers to tell a rest from a stall, and a sequencer has no stream to tell it.
- **A sequencer that had been cut off stayed behind until the rest ended.** We had the leader wake at any vote to skip, but that sequencer's votes were for a view long past, and woke nobody. The test is unchanged.

## Known limits

- A leader whose last block is not confirmed within 600 ms doesn't rest, so a Quay with round trips over about 400 ms never does (derived).
- A bridge with a request every 20 s saves only about two thirds of its empty blocks (derived).
- After a restart of all sequencers, an operator [is a witness](old-images.md) only if its newest block is within 5 s of theirs. If they all lose power in the milliseconds between a rest's last block and its delivery, none is, and they need every member's answer or their owners' consent. We kept the 5 s, since more would let older images pass.
- Each block reviews a 65,536th of the old invoices, so an idle Quay takes 11 days over the table, not 11 hours.
