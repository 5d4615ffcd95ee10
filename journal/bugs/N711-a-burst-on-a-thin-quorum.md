# N711: When every quorum needs a thin link, a burst stalls Quay for far longer than its size explains

Component: tests
Status: fixed
Tests: `a_burst_crosses_a_thin_link_once_and_holds_no_vote_up_for_long`, `in_a_stall_only_one_batch_tries_further_nodes`; `ferry bench scenarios/trade-offs/thin-quorum.toml` showed it

## How it shows

With 4 Mbit/s between two halves of the sequencers, 1.1 MB of transfers took 60 s. Quay stalled for 27 s, and refused 145 requests. It recovered by itself. With that run's 2-second blocks, such a wait breaks promise 3.

## Cause, and what to try

The link also carries users' resent batches, each sequencer's forwarded copies, proposals that have timed out, and followers' blocks. Their shares were not measured.
Try a client that doesn't resend while no block comes, and shrinking blocks sooner. [Thin links](../thin-links.md) has what was mended.

## Fix

With [request streams](../request-streams.md) a request crosses to each sequencer once, no faster than the link takes it, and a client doesn't resend in a stall.
In one run on a shared machine, the burst's slowest transfer took 6.1 s, the longest stall was 2.8 s, and nothing was refused. Two copies of the burst need 4.6 s of that link (derived).
