# K44: Five small faults of lenders, signals and clocks

Status: open
Tests: `a_node_whose_fast_clock_was_corrected_refuses_blocks_that_are_as_far_ahead`

## How it shows

The first reviews listed eight, from the project's own documents and journal. Three are fixed, as [N208](N208-offers-that-can-only-lose.md) and [N209](N209-names-on-shared-threads.md).
The test shows one of the rest: ten hours after their fast clocks were corrected, sequencers still allow a block that is an hour ahead. The others are reasoned.
A lender may overcharge a Sweep's fee; a signal can be replayed; a cancelled claim's Claim costs no bond; and a starved sequencer's restart stalls Quay for seconds.

## What to try

A node can't tell a fast clock that was corrected from a right one that was wrongly stepped back, once Quay's time has followed. So if it trusted the lower time from then on,
putting a wrong step right would leave Quay's time slow until a restart, or lose the turns of the leaders that were put right first (reasoned). A cure must avoid both.

A cure for the cancelled claim would let a stranger take an honest bond. No cure was tried for the fee, the signal or the restart. These were weighed:

- **The signal.** A spare matters only after its node has changed release, and that node withdraws it by the next Keelchain block. Taking signals only in the order of their nonces would need no new format, but nonces follow the clock, so a member whose clock was once fast could not signal. A height in the signal, good for a few blocks, seems safe.
- **The fee.** The mint could give the depositor whatever the buried Sweep cost less than the one that the advance named. That changes what both checkers expect of a mint.

## Review

An independent review, which ran nothing, refuted the argument about the clock. A node needn't tell the two cases apart. Let a voter drop its higher bound once its wall clock and Quay's time have agreed for an hour, and still follow a step forward at once, as it does now.
A leader whose clock then steps forward keeps to Quay's time, and dates only the last block of its turn by the new one. That costs one block a turn until a quorum has been put right, and then the block is certified and sets every clock. It is a small to medium change, in `block_time`.

The argument about the cancelled claim stands where someone else's transaction cancels it. It fails for the case that was reported, in which the operator cancels by spending its own receipts.
An honest operator can bury a spend of its stake output first, after which its Claim can't be mined. So Quay could take the bond for a Claim that is mined after such a cancellation, and no stranger could use that. The other three faults claim no such argument.
