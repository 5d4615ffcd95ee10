# K30: A disk that hangs stops a node's Challenges and Vetoes

Status: open
Tests: none yet

## How it shows

Reasoned. The node raises an alarm.

## Cause

A read of the mirror has no deadline.

## What to try

Give it one, and then take the graph from Quay with a proof.
