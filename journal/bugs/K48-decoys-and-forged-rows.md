# K48: Nine dishonest sequencers can exhaust an operator's memory and its fee bumps with forged rows

Status: open
Tests: `decoys::decoys_whose_vetoes_are_held_back_leave_a_bump_for_a_real_lot` in the operator's tests, expected to fail

## How it shows

The first reviews listed it, from the project's own documents and journal.
Reasoned at first. In the test 256 earlier decoys take every bump, and a real lot's Veto, which needs a small one, misses its deadline. The miner holds the decoys' Vetoes back, in place of a conflicting spend by their covenant's holders.
The exhaustion of memory is reasoned, and has no test.

## Cause

The vetoer shares a process, and a budget, with all else.

## What to try

Bump Vetoes of signed lots first, and run the vetoer apart.
