# GF2: TypeScript takes a proven payment's time on the indexer's word

Component: TypeScript client
Status: fixed
Tests: "no other true transfer can stand in for a hidden payment"

The client checked a transfer's block against its proof, but not its `time_ms`. So an indexer could have a payment booked on any day. It was found by reading, since [counts of payments](../payment-counts.md) start from a day.

The time must now be that of the proof's header, as it already had to be in the wallet service.
