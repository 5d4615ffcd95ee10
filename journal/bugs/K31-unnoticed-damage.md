# K31: Some damage to a node's files loses saved rows unnoticed

Status: open
Tests: none yet

## How it shows

Reasoned. A bit in the store's header can undo a commit, a graph can be lost with its listing, and failed reads can cost all of a file's rows.

## Cause

Nothing outside the file says what it should hold, and salvage also runs after an I/O error.

## What to try

Keep a count of commits in a second file, and never salvage after such an error.
