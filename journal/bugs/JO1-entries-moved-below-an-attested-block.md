# JO1: Nine sequencers can hide false facts from a light operator, by moving their entry below an attested block

Component: operator
Status: fixed
Tests: `an_entry_counts_only_in_the_block_that_made_it`

## How it showed

An independent review read the code. Its test then had a light replica take block 3's entry as block 2's. The theft that follows is by reading alone.

1. Captors make a [light operator](../light-operators.md) take a true snapshot, just below a block that is truly attested. The operator is then in quarantine.
2. They certify a later block with false facts, such as a Sweep that was never mined, and execute it correctly.
3. They send all those blocks as one run, with each entry moved to an earlier block that had none. The false facts now come with the attested block, or an earlier one.
4. The operator takes the attestation as its foothold, and checks only the facts above it.
5. Nobody attests any more, so it becomes full. Every block executes, so it trusts the false mint, attests to it, and is repaid from the vault for withdrawals of it.

No operator need cheat. One sequencer alone could also have kept a light operator from finding an attested state, and so made it become full.

## Cause

A run's one proof covers the running hash after its last block. That fixes the entries and their order, but not which header each comes with. An entry names its height, and nobody compared that with the header's.

## Fix

`LightRun::verify_entries` compares them. The client calls it too, so it leaves a source that moves an entry for another.
