# Q9: A backup that was copied from a running sequencer may not start

Status: open
Tests: none yet

## How it shows

Two of 34 such copies ended with an error from the engine's archive. The message names the remedy.
In the simulator, putting back copies of an archive's files that were some blocks older did not show it: the node started each time.

## Cause

The engine's files were copied at different moments.

## What to try

Start as with an empty engine when its files don't open.
