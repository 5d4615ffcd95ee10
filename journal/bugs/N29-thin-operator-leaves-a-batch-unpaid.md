# N29: A lone honest operator with little more than a batch's worth of coins may leave a withdrawal unpaid for over 2 hours

Status: open
Tests: `seed_174_a_lone_operator_that_holds_a_batchs_worth_pays_it` (expected to fail)

## How it showed

The simulation's books stopped excusing thin wallets (K75). In seed 174 the only honest operator starts with 8 coins and fronts about 5.7. A batch of 1.85 coins then gets no accepted offer and no split,
though for 12 calm blocks the wallet holds more than the 2 coins of a full batch. `cargo run --release -p simulation -- --trace --seeds 174` shows it.

## Cause

Not traced. It may be that the operator keeps some coins back.

## Changed tests

The slices of seeds play seed 174 with `is_lenient`, which is the rule for late payouts that every seed had before. Take it out of `LATE_SEEDS` with the fix.

## Review
