# Reads that share a call

**A client gathers reads of single rows for up to 4 ms, and sends them as one call.** Each row keeps its own proof.

## The problem

At the peak, HTTP/2 and its wakeups took about 4.5% of all CPU in the sequencers, and 3.5% in the users. Proofs themselves took under 1%. Each read was a stream of its own, with headers, a certificate and two system calls at each end.
Outcomes needed no change: they were already pushed, in batches, on the stream that brought the requests.

## Options

| option | for | against |
| --- | --- | --- |
| Reads as frames on one stream that stays open | No wait is added | A second transport, which the limiter would have to learn, as it sizes a call by its whole body. It saves headers, but still makes a system call and a wakeup for each read, unless it gathers too. Not built |
| Gather only while a call is out | No timer | An answer takes 0.3 ms on one machine, so at 2,500 reads a second a call would hold one or two (derived) |
| Always pause after a call, as for requests | The simplest | A program that reads one row after another would be held to 250 a second |
| **Pause 1 ms for each read that shared the last call** | Nothing changes on the wire, or for a lone reader | A busy client's reads wait up to 4 ms |

## The gain

`peak.toml` cut to 14 blocks, on a quiet machine of 32 cores, before and after in turn, on seeds 8101 to 8103. The second commit also has the load generator keep its busiest wallets' keys, and make no key pair for a withdrawal's address.

| CPU seconds | before | after |
| --- | --- | --- |
| The users | 25.4, 25.2, 26.6 | **13.7, 14.8, 14.0** |
| Sequencers | 154, 143, 163 | 134, 156, 139 |
| Sequencers over operators, whose work didn't change | 0.53, 0.55, 0.55 | 0.50, 0.55, 0.51 |

The users' cost fell by 45%. The sequencers' gain is about 5%, which is inside the machine's noise. A read's p99 was 21 to 28 ms either way.

## What it doesn't show

It helps a client that many users share, such as an exchange's. The scenarios' users share one, as they always have for requests, so the gain counts in a crossing's CPU.
Wallets with a connection each gain nothing from it, and would have gained as little from a stream of reads. They need to stop polling.
