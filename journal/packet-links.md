# Links that carry packets

## The problem

[Regions](regions.md) were joined by TCP proxies. A proxy acknowledges at once and never loses a byte, so the nodes' own TCP saw a perfect local network.
On real machines a region's loss stalled Quay for seconds and refused thousands of requests. No scenario showed that. An independent review reproduced it only with real TCP and 0.03% loss:
a new leader's connections start slowly, and one loss shrinks a window for many round trips. So we couldn't have tested [a cure](request-streams.md).

## Options

| option | why, or why not |
| --- | --- |
| Model slow start and loss in the proxies | We would be testing our own guess at TCP, and could never try BBR. |
| `netem` | The usual tool, but many virtual machines' kernels lack it, ours included. |
| A network namespace for each node, with a delay line between | The review's rig. Every node needs an address and routes of its own, and the users, who are threads of the harness, could be in only one. |
| **One namespace, in which only routes between regions go through TUN devices** | Chosen. |

The harness already gives each caller its own address for each callee, so that a proxy can cut that route alone. Between regions, that address is now routed to a TUN device.
The harness reads each packet, queues it for the link's bandwidth, loses it or delays it, and writes it back with the real callee's address. The callee sees a stand-in for the caller, so its answers come back the same way.
The two stand-ins carry the route's number, so nothing tracks connections, and `cut` and `slow` still fall on single nodes. All addresses stay inside 127.0.0.0/8, so nodes treat them as before.

The route also fixes the congestion control, so a result doesn't depend on the machine's default. Ours was BBR, which would have hidden half of the problem.
The namespace belongs to a user namespace, so it needs no root, and the harness refuses to make a device anywhere else.

The proxies' model of bandwidth is deleted. Proxies remain for cutting and slowing nodes inside a region.

## What changed for scenarios

- A cut between regions drops packets, where a proxy held them. So TCP backs off, and a healed link can stay quiet for seconds more, as a real one does.
- A one-way cut lets bare acknowledgements through. Otherwise its victim would soon hear nothing either.
- A full queue drops packets. It holds one round trip, and at least 50 ms.

The report counts the packets that the harness itself delivered late, so a crowded machine can't pass for a bad link.

## Wrong guesses

- We first used a larger TUN library. It turned on a feature of `libc`, which would have recompiled every crate for one `ioctl`.
- We asked for a queue of 40,000 packets on each device. Linux refuses over 32,767.

## What it shows

`scenarios/lost-region.toml` offers 20,000 transfers a second on three continents, and cuts off the users' region. These are single runs of `3edd056c`, on seed 9401 and one idle 32-core machine. Each offered about 720,000 transfers.

| links | refused | confirmation's median and p99, s | longest stall, s | packets delivered late |
| --- | ---: | --- | ---: | ---: |
| No loss, CUBIC | 41,425 | 0.6, 4.1 | 2.7 | 0.02% |
| 0.03% loss, BBR | 177,926 | 0.8, 7.2 | 4.0 | 0.13% |
| 0.03% loss, CUBIC | 360,201 | 2.6, 24.5 | 3.6 | 0.05% |

So one lost packet in 3,000 halves what Quay carries, with the sequencers on 5 cores in all. The links lost 403 of 1,354,339 packets, as asked. The harness, users included, took about 2 cores.
