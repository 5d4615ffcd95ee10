# K58: With the veto on, nine dishonest sequencers can swap a good lot for one with no graph

Status: open
Tests: none yet

## How it shows

Reasoned. After a restart an operator also vetoes nothing that rests on earlier lies.

## Cause

Operators don't check deposits against Keelchain.

## What to try

Check them, and save the checked state.
