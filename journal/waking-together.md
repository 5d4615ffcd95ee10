# An idle node wakes on one beat

[Resting](resting.md) left an idle operator with half of release 0.3.0's CPU and traffic, where the aim was a third. **Its traffic is now a fifth, and its CPU about a third.** Sequencers and watchers still miss the aim.

## What an idle operator did

We read ten seconds of its system calls (`strace -f -tt`), and the code's timers. No call did much work: a wake-up cost about 70 µs, and there were 86 a second.

| what woke it | times a second | now |
| --- | ---: | --- |
| Ten loops that look at the head or the disk, each on a timer of its own | 13 | They share a beat: `tasks::tick`. |
| The API's limiter sampled its callers, though none held enough to count | 10 | It sleeps until one is charged. |
| The stream of blocks looked whether the client's floor had risen | 7 | It waits for that. |
| A light operator asked Keelchain about all its coins every 2 s | 0.5, and two thirds of its traffic | It rests as a full one does. |

A timer of over 64 ms often wakes tokio twice, once to move it to a finer wheel. The other worker is then woken too, so these counts are about a third of what the kernel saw.

The last row was a defect, and is the traffic that [was not explained](resting.md#again-at-569fc87e). The driver rests only after a step that asks nothing. A light one slept exactly until its next pass was due, so every step asked.

## The beat

`tick(gap)` ends at the last whole second, counted from the process's first such call, that is within `gap`. A loop keeps its period, is never later than with a sleep, and wakes with all the others. Each process has a beat of its own, so nodes don't call in step.

| option | against |
| --- | --- |
| Wake each loop by the event that it waits for | Most also retry, or time an outage, so each would need the event and the timer. |
| Longer gaps | Alarms would come later. |
| Rounding up to the beat | The same, by up to a second. |
| **Rounding down** | Chosen. |

## Results

Each figure is a node's mean over about a minute of rest, with 12 sequencers and 40 operators, on a machine that other work overloaded. Only figures of one run can be compared.
**Neither run has the change to the stream of blocks**, which came last. By its wake-ups it takes about a fifth more off an operator (derived).

| odd and even operators of one bridge | before | after |
| --- | ---: | ---: |
| CPU, ms a second | 6.06 | 4.70 |
| Wake-ups a second | 86 | 67 |
| Traffic, kB/s | 6.9 | 2.3 |

The driver's own thread fell by 0.44 ms of that 1.36. The beat and the limiter were not timed apart.

| two bridges side by side | 0.3.0 | now | times less | aim |
| --- | ---: | ---: | ---: | --- |
| An operator's CPU, ms a second | 20.6 | 7.2 | 2.9 | 3: **just missed** |
| Its traffic, kB/s | 11.8 | 2.3 | 5.2 | 3 |
| The bytes that it passed to `write`, kB/s | 44.5 | 2.9 | 15 | 10 |
| A sequencer's CPU | 49.1 | 22.4 | 2.2 | 3: **missed** |
| Its traffic | 69 | 13.6 | 5.1 | 3 |
| The bytes that it passed to `write` | 96 | 7.9 | 12 | 10 |
| A watcher's CPU | 2.5 | 2.0 | 1.2 | 3: **missed** |
| Its traffic | 1.6 | 1.6 | 1 | 3: **missed** |

The files were in memory, so those bytes include sockets' and are not a disk's. On ext4, which writes whole pages and a journal, [a sequencer's fell 9.1 times](resting.md#again-at-569fc87e).

## What is left

- **A sequencer** sends and receives 22 pings and reports a second, which is how it finds a dead peer in about a second. We didn't trade that.
- **A watcher** reads Quay with proofs twice every 5 s, and asks its Keelchain node every 3. Those set how soon its alarms come. It takes a tenth of a percent of a core.

## What went wrong

**The first beat could put an alarm off by 3 s.** A watchdog raises it at the first check that comes 30 s after the first failure. Ten sleeps of 3 s always add up to more than that, but ten beats fall short if the first check was the slower one.
So a loop leaves the beat while it times a failure. Loops of a second or less stay on it, and their alarms after 30 s of failures can come one gap later.
