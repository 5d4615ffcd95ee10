# NF1: A client says "may still land" because it hung up on a slow node

Component: API and Rust client
Status: fixed
Tests: `a_node_that_is_only_slow_to_reject_a_payment_leaves_no_doubt`

## How it showed

CI failed `of_hundreds_of_payments_at_once_a_hot_key_makes_just_those_that_its_limit_covers` with `Error::Held`, which [U6](U6-rejected-and-then-landed.md) added.

## Cause

The answer was true. That test kills a sequencer, which may have passed a request on, and its helper didn't know the error.

But the client also gave it with no fault at all. A node has 375 ms to acknowledge a batch. The client then asked others, and once those had rejected the request it dropped the first call, and slept for 3 s.
The first node's own rejection was never read. So on a starved machine any rejection of a payment could turn into `Held`.

## Fix

During those 3 s the client goes on reading from the nodes that have said nothing. It sends nothing more, and nodes that have acknowledged are dropped as before, so an overload keeps no more streams open. The test fails without that.

A client still hangs up on its oldest call when more nodes are slow than can cheat, and `Held` is then its true answer. The fix's own test first gave each node 50 ms, and failed in that way on a starved machine.

Every caller that matches on the client's errors was read.

| caller | with `Held` | now |
| --- | --- | --- |
| The wallet's payments | It kept the nonce for the next payment, which is safe, but didn't say so, nor which keys could sign | It says both |
| `wallet submit` | It left out "submit the same file again, and sign no other" | It says that |
| The wallet service, and operators' and lenders' own payments | They send it again, or look at its key | Unchanged |
| Operators' duties, watchers' reports and openings of addresses | They are free, so they never get it | Unchanged |
| The scenarios' users | It is recorded as a rejection, and the audit goes by what landed | Unchanged |
| TypeScript | It has no such error. The case is an `UnreachableError`, after 10 s of silence | Unchanged |
| Three tests | They panicked | They ask again, through `verdicts.rs` |

Making `Held` a kind of `Unavailable` would have mended every caller at once. But the wallet would then send a mistyped payment again with its next command, and 0.3.0's programs match on it.
