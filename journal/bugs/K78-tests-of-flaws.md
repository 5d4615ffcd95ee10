# K78: Some tests pass only while a flaw stands

Component: operator
Status: fixed
Tests: `without_the_veto_a_captured_quay_and_its_operators_rob_the_vault` (K46); `quay_captured_an_honest_operators_bond_is_taken`, `twelve_sequencers_take_a_lot_when_no_operator_is_live` (K69)

## How it shows

The first reviews listed it, from the project's own documents and journal.
Those on real processes, and a few in memory, still assert the theft of K46. Those of K54's now show only what a devnet's setting allows. One test each of K46, K51, K52, K56 and K63 has been turned round: it checks
the same steps, ends by asserting what should hold, and is expected to fail there.

## Cause

They were written to show the trust table's rows.

## Fix

The last four, found by the bold rows of the trust table, now assert what should hold and are expected to fail, each with words of its own. Each still demands the same theft before it fails so.
They keep names that say what happens today, since the trust table cites them.

Three kinds still assert a loss, and stay. They are controls, which show that a check can fail, and no fix would change them:

- the two with `sealed_takes` off, which only a devnet allows;
- the end of `veto_off_a_forged_balance_that_is_fronted_in_quarantine_takes_no_lot`, which lifts the quarantine by hand;
- the simulation's and the audit's own tests of thefts.

## Review

An independent review compared the five tests with their earlier forms. Each keeps its steps, and fails at its last assertion exactly when the old one passed.

One mark was too loose. K46's expected the words with which `World` itself panics at any insolvent block, so a panic in the setup would have passed, with the theft unchecked. It now has words of its own.
The tests of K46 and K63 require the theft before they ask about solvency, so a fix must drop those two assertions as well as the mark.
