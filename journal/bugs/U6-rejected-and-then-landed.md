# U6: A client says "rejected" of a payment that a paused node lands later

Component: storage and syncing
Status: fixed
Tests: `a_payment_that_a_silent_node_may_land_later_is_not_reported_rejected`, `a request that one node holds is not called rejected on the others' word`

## How it showed

[The client's design](../quay-client.md) admitted it, and an independent review listed it.

## Cause

When other nodes rejected a request that one had taken, the client gave that one 3 s to land or drop it. A paused node does neither.

## Fix

While a node that was sent it has not rejected it, a request that pays a fee gets `Error::Held`. That gives the others' reason, and says that it may still land. `settle` has its final answer. The test failed before the fix.

Waiting for the expiry inside `submit` would turn each typing mistake into two minutes whenever a node is silent.

## Cost

A silent node can turn a rejection into no answer yet. Free requests, which cost nothing if they land, are still called rejected.

## In TypeScript

The same case gives an `UnreachableError`, whose `cause` is the others' rejection. Programs already treat that as no answer yet. Its test was seen to fail first.
The client remembers the holders by the request's key or id, since a second try asks the silent node last, and would never meet it. That memory ends with the process. A browser can't tell a refused connection from a broken one, so there both count.
