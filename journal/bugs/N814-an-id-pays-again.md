# N814: A payment with an `--id` is made again on a refounded bridge

Component: founding and recovery
Status: fixed
Tests: the three of `recovery::refounding::`

## How it shows

An independent review found it. `send 1 --id inv1` was run before a refounding and after it. The payee had 2 coins.

## Cause

A wallet keeps its ids by network, and the new bridge is another network with the same balances.

## Fix

An id that the wallet used on another network is refused. It can't print the old result: a withdrawal may have been returned, and a fork may have dropped a transfer.
