# S2: One call to a relay makes the private Keelchain node behind it take a gigabyte

Component: web app
Status: fixed
Tests: `no_parameter_that_swells_a_reply_reaches_keelchain`, `one_address_takes_only_its_own_places_at_keelchain_even_with_calls_that_it_abandons`

## How it showed

An independent review asked `/keelchain` for the spender of one outpoint 2,900 times, with `return_spending_tx`. The node grew from 75 to 945 MiB.

## Cause

The relay checked a call's name and not its parameters, and its limit on a reply applies only after the node has built that.
All callers also waited in one queue, and a caller that hung up freed its place while the node was still at work.

## Fix

Each parameter is parsed into a type and written afresh, in `crates/support/web/src/keelchain/calls.rs`. No options, named parameters, lists of blocks, ranged descriptors
or repeated descriptors get through. A batch holds at most one of the three calls whose replies can be far larger than they are.
A call first takes one of its caller's 8 places, and keeps its places until the node answers or 15 seconds pass, whether or not the caller stays.

The reply to a scan still grows with the outputs that its scripts have. Each of those was paid for on Keelchain.

The review's calls were made again. Each was refused, and the node didn't grow.

## Cost

A client of `/keelchain` must give parameters by position, and fetch transactions one at a time. Ours did both already.

## Review

An independent review compared each call in the Rust, TypeScript and web wallets with the parsers, and each fits. Other spellings of one script get through, but the node counts a script once.
A scan of a script with very many outputs is as unbounded in the node as is said above, and four can run at once. That was not measured.
