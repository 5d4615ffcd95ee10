# K22: A receipt whose 32 approved spends all name lost funding is stuck for good

Status: open
Tests: none yet

## How it shows

Reasoned. It takes many reorgs.

## Cause

A receipt has a fixed number of approvals, and each may depend on a coin that has gone.

## What to try

Always allow one Cash that needs no funding.
