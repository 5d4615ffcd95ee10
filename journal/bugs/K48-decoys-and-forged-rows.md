# K48: Nine dishonest sequencers can exhaust an operator's memory with forged rows, and have it pay for the Vetoes of made-up lots

Component: operator
Status: open
Tests: `decoys_whose_vetoes_are_held_back_cost_it_no_coins` (expected to fail), `decoys_whose_vetoes_are_held_back_leave_a_bump_for_a_real_lot`

## How it shows

The first reviews listed it, from the project's own documents and journal.
Reasoned at first. In the second test 256 earlier decoys took every bump, and a real lot's Veto, which needed a small one, missed its deadline. The miner holds the decoys' Vetoes back, in place of a conflicting spend by their covenant's holders.
The exhaustion of memory is reasoned, and has no test.

## Cause

The vetoer shares a process, and a budget, with all else.

## Fix

Vetoes of lots that the operator signed are bumped before any others. Nobody can make up such a lot, since its graph must verify under a covenant that has the operator's key.

## Cost

In a storm, a lot that it didn't sign waits behind those that it did, even if its deadline is nearer.

## What remains

It still bumps a decoy's Veto when it has bumps to spare, and pays for it. It can't tell a decoy from a lot that was made before it joined or rotated its key. Looking the lot up on Keelchain is untried, and by reasoning would not be enough: captors can fund one real output under their own keys, keep it, and claim it again and again.
Never bumping for a lot that it didn't sign would leave a newcomer's real Vetoes to their stakes alone.
Memory is as it was: the vetoer would have to be a process of its own.

## Review

An independent tester read the change and ran nothing aimed at it. It found no harm beyond the recorded cost. By reading, an operator also signs the graphs of plans whose Sweep is never mined, so a lot that it signed need not be a real one.

## Where it stands

No fix has been tried for the memory, or for the decoys' fees.
