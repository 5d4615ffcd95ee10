# NV2: In an overload, an operator's books can briefly leave out a Payout's credit

Component: operator
Status: open
Tests: none

Found by reading, with [NB1](NB1-a-receipt-not-yet-made-called-lost.md), and never seen. `Bookkeeper::owed` adds Quay's credit to what was mined above Quay's buried height. Partial facts move that height before they credit its Payouts.
A statement of such a state shows their credit as unexplained, and not as owed. It is right again once the facts are whole, and no coin moves by it.

## What to try

Have the console and `books` wait for a state with whole facts, and fail if none comes.
