# K31: Some damage to a node's files loses saved rows unnoticed

Status: open
Tests: `nor_does_a_bit_that_flips_in_the_header_after_a_crash_undo_a_commit`

## How it shows

In the test, one bit in the header of a file that a crash left undoes its last commit, and the store says that it is whole.
By reasoning, a graph can be lost with its listing, and failed reads can cost all of a file's rows.

## Cause

Nothing outside the file says what it should hold, and salvage also runs after an I/O error.

## What to try

Keep a count of commits in a second file, and never salvage after such an error.
