# NL3: A funding that names a false lock holds one of a maker's places for two weeks

Component: wallet
Status: fixed
Tests: `a_funding_that_names_another_lock_is_no_second_swap`

## How it showed

A review read the code, and a test then showed it. A funder may write any lock's id in its funding. A claimer that searched both ledgers, as a maker does at each start, then had the swap twice. The false one's lock seemed neither live nor returned, so it stayed `unwinding` for 2,016 blocks past the refund, where a true one ends after 144. Eight of them filled a maker's `--max-unfunded`. No coin was at risk.

## Fix

A swap that was found on Keelchain gets its true lock once Quay has shown that, by the salt and the coin in its terms. It is never dropped for lack of a lock, since a node that is behind could then end a swap whose secret is out ([JL1](JL1-an-old-state-ends-a-swap.md)).

TypeScript has no maker, and was left as it is. After such a cheat, a restored wallet's `finish` lists the swap twice, and waits for the false one.
