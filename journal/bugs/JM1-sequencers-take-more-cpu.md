# JM1: Sequencers take more CPU at the peak than in 0.3.0, so a crossing misses its target

Component: sequencer and consensus
Status: open
Tests: none, since it takes a whole machine of 32 cores; the peak cut to 30 blocks shows it

## How it shows

In [the quiet pair of runs](../runs/redesigns.md#the-peak-cut-to-30-blocks), sequencers took 297 s against 183, and operators 245 against 397. A crossing cost 0.93 of 0.3.0's CPU, and the aim was 0.45.
In `quay-alone`, sequencers took 11% more CPU and 17% more memory, and the four operators 101 s against 57.

## Cause

Part is the benchmark's. Its drain lasts 50 blocks in place of 18, and that CPU counts. By the code, it waits for Take connectors that prompt Takes leave unspent. That adds [about 1.5 ms a crossing](../light-operators.md#measurements) over all nodes (derived).
Sequencers alone rose by 2.5 ms. [A profile](../sequencer-cpu.md#where-it-went) puts half of that in the drain, and most of the rest in signing Sweeps with pair keys. The operators' rise in `quay-alone` was not traced.

## What to try

Signing, execution and waking are each about 20 s above their floors. Profile an operator in `quay-alone`, in both builds.

## Where it stands

[Timed in turn](../runs/crossing-cost-under-rules-5.md#the-peak-cut-to-30-blocks), sequencers take 228 s against 198, and a crossing 0.62 of 0.3.0's CPU. [The profile](../quiet-profile.md#what-is-left-to-try) has what is left to try. [A later one of the sequencers](../a-flat-profile.md#what-would-reach-the-aim) found nothing over 3% that weakens no check.
