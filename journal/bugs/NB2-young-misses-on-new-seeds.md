# NB2: `young` misses its limits on bytes and fees by up to 7% on new seeds

Component: operator
Status: open
Tests: none, since a run takes 13 minutes; `ferry bench scenarios/young.toml --seed 9042` shows it

## How it shows

It had [passed on seed 6301](../saving-up.md), at 180 vbytes a crossing. An independent test played [three new seeds](../runs/speed-before-the-release.md#a-young-bridge) at `372347f6`, on a quiet host, and all failed. No promise broke.

- A crossing took 190 to 201 vbytes, against 195.
- A withdrawal's median fee was 5,294 to 5,901 units, against 5,500.
- One run ended with five pieces of unfinished work. The two that were read were lots that an operator had not yet taken. A cut of `young-growth` ended with two such lots.

## Cause

Not traced. The older build was not played on these seeds, nor this one on 6301, so it may be the seeds or a later change.
A guess for the lots: an operator that saves up its credit may claim in the drain's last blocks, too late for its Take to be buried.

## What to try

Play seed 6301 on this build, and compare the report's `vbytes_*` with [the floor](../saving-up.md#the-problem). For the lots, read when their Claims were mined.
