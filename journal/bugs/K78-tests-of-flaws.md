# K78: Some tests pass only while a flaw stands

Status: open
Tests: `quay_captured_with_one_operator_the_vault_is_robbed_past_all_the_honest_ones` (expected to fail; shared with K46, whose theft the remaining such tests assert)

## How it shows

The first reviews listed it, from the project's own documents and journal.
Those on real processes, and a few in memory, still assert the theft of K46. Those of K54's now show only what a devnet's setting allows. One test each of K46, K51, K52, K56 and K63 has been turned round: it checks
the same steps, ends by asserting what should hold, and is expected to fail there.

## Cause

They were written to show the trust table's rows.

## What to try

Turn each round with its fix.

## Review

An independent review compared the five tests with their earlier forms. Each keeps its steps, and fails at its last assertion exactly when the old one passed.

One mark was too loose. K46's expected the words with which `World` itself panics at any insolvent block, so a panic in the setup would have passed, with the theft unchecked. It now has words of its own.
The tests of K46 and K63 require the theft before they ask about solvency, so a fix must drop those two assertions as well as the mark.
