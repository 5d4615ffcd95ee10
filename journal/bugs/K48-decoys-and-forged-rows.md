# K48: Nine dishonest sequencers can exhaust an operator's memory and its fee bumps with forged rows

Status: open
Tests: none yet

## How it shows

Reasoned.

## Cause

The vetoer shares a process, and a budget, with all else.

## What to try

Bump Vetoes of signed lots first, and run the vetoer apart.
