# CN2: One try with a wrong date stops a TypeScript wallet

Component: TypeScript client
Status: fixed
Tests: `a payment is not dated by a clock that is far ahead of Quay's`, `a rejected request that is dated a year ahead holds up only its payee, until dismissed`

## How it showed

An independent test paid once with the clock a year ahead. With the clock set right, every later payment was rejected.

## Cause

Each took over the rejected nonce, and with it the expiry.

## Fix

A payment expires at most 12 minutes after a certified block's time, if any node shows one. The first fix refused to sign without one, which stopped payments over a link that took 5 s, and failed three tests of lost answers. A stored rejection whose expiry no node would take holds up only its payee, with an error that can be dismissed. The tests were seen to fail without the fix, and the first case, run again on real processes, passes.

## Cost

A client that has seen no block for 10 minutes asks every node for one before it signs a payment, for up to 5 s.
