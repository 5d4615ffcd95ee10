# N112: An open web page never opens its deposit address again after Quay has evicted it

Component: web app
Status: fixed
Tests: `a deposit address that Quay has evicted is opened again`

## How it showed

An independent tester suspected it. With a short list of addresses, a page went on showing one that newer ones had evicted, and a deposit to it was not minted.

## Cause

The page opened the address once for each roster.

## Fix

Whenever it checks the roster, which it does before each deposit too, it reads the address's row, and opens it again if that is gone. Quay then finds the payments that it missed.

## Cost

One more read every 20 seconds. Quay forgets the choice of `fast` with the address, so the page shows the standard speed again.

## Review

An independent tester evicted an open page's address on real processes, and then paid it. The deposit was minted. It ran this once, with no control.
