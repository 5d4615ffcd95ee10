# N711: When every quorum needs a thin link, a burst stalls Quay for far longer than its size explains

Component: tests
Status: open
Tests: none; `ferry bench scenarios/trade-offs/thin-quorum.toml` shows it

## How it shows

With 4 Mbit/s between two halves of the sequencers, 1.1 MB of transfers took 60 s. Quay stalled for 27 s, and refused 145 requests. It recovered by itself. With that run's 2-second blocks, such a wait breaks promise 3.

## Cause, and what to try

The link also carries users' resent batches, each sequencer's forwarded copies, proposals that have timed out, and followers' blocks. Their shares were not measured.
Try a client that doesn't resend while no block comes, and shrinking blocks sooner. [Thin links](../thin-links.md) has what was mended.

## Where it stands

Neither of those two fixes has been tried.
