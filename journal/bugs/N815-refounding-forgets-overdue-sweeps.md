# N815: A refounding strands the deposits of an overdue Sweep

Component: founding and recovery
Status: fixed
Tests: `an_overdue_sweep_keeps_the_books_open_too`, `an_overdue_sweep_that_is_mined_after_the_halt_is_undone`

## How it shows

An independent review found it. A coordinator holds a signed Sweep back until Quay writes it off, and has it mined after the halt. Its deposits were neither minted nor returned, and `show` listed nothing.

## Cause

The books read only `plans`, which an overdue Sweep has left. Only operators send Unsweeps, and they have stopped.

## Fix

`move` waits for a Refund as for any other Sweep, and sends the Unsweep of one that is mined. A lot with no signed Unsweep is listed among those that can't move.
