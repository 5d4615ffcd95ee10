# K64: A lender loses an advance whose deposit is double-spent

Component: Lender
Status: a limit
Tests: `a_double_spend_costs_the_lender_its_advance_and_nobody_else_anything`, `the_example_configuration_loads_only_once_its_owner_has_chosen_limits`

It is the risk that a lender is paid to take, and [the trust table](../../docs/concepts/assumptions.md) lists it. What was wrong is that `limits_coins` had a default, so a lender that copied the example
risked 1,210 coins without having chosen to. It has none now.

## How it shows

The first reviews listed it, from the project's own documents and journal.
Up to 1,210 coins, even in a shallow reorg that follows a deeper one (derived).
An honest user can do it too: an independent tester had a reorg bar an advanced deposit's txid, and the wallet then made the deposit again from the same coin.

## Cause

An advance is final, and its deposit isn't.

## What to try

An independent review, which read the code and ran nothing, refuted the claim that nothing can fix this. If a depositor spends its advance and then takes back its deposit, someone must lose, and it mustn't be the vault or a payee. The other cases have fixes.

1. **Take it back (medium).** When Quay sees an advanced deposit refunded, or gives it up, repay the lender from the depositor's balance. Keep any shortfall as a debt against that account's later mints, and settle it if the deposit returns.
   Only an account's own signature may agree to that, since anyone can deposit to it. This repays the test's lender, whose depositor still has the coins. It doesn't stop a thief that moves them first.
2. **Lend only what can't be lost (medium to large).** Advance only against collateral on Quay, or a deposit whose inputs are buried and need the lender's own signature, as instant swaps into payment channels do.
   That ends the loss by a double spend, but ordinary deposits would take 7 blocks.
3. **A Sweep that is never mined (medium).** Let a lender pay for a replacement with a higher fee, so that high fees don't end in a Refund.

## Our own wallets

Neither wallet now replaces, cancels or makes again a deposit that a lender has advanced (`a_deposit_that_a_lender_has_advanced_is_never_made_again`, and its like in TypeScript).
An advance that lands just after the wallet has looked is not caught. Theft stays the lender's risk.

## Why none was built

The first way takes back an advance, which promise 29 calls final, and the second ends the one-block deposits of promise 36. Both leave a thief's case with the lender, who is paid for it and stops at its first loss. The third would help, and was not reached.
