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

## What it doesn't show

It helps a client that many users share, such as an exchange's. The scenarios' users share one, as they always have for requests, so the gain counts in a crossing's CPU.
Wallets with a connection each gain nothing from it, and would have gained as little from a stream of reads. They need to stop polling.
