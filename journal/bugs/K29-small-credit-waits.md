# K29: An operator with few coins is never repaid credit that adds up to no lot, unless its owner cashes it

Component: operator
Status: fixed
Tests: `an_operator_with_700_coins_is_repaid_a_credit_of_one`, `one_migration_repays_two_operators_their_whole_credit_out_of_the_largest_lot`

Such an operator now [has a lot cut to fit](../small-credit.md#cutting-a-lot), and claims that. The first test had been expected to fail. The rest of this file is from before.

## How it shows

The first reviews listed it, from the project's own documents and journal.
An operator with 700 coins fronts one, and a week later still holds only the receipt. It keeps such credit while it has under 750 coins, or 500 on Quay.

## Cause

Coins leave the vault only as whole lots.

## What to try

An independent review, which read the code and ran nothing, refuted the claim that nothing can fix this. The credit is kept because cashed credit backs no claim, so a poor operator might never reach a lot.
But cashing can be undone: an operator that withdraws its balance and fronts that itself has a receipt again, for the price of the fees. If another fronts it, it has the coins.

**Always cash idle credit, and withdraw it when it is needed (small to medium).** Delete `may_cash_idle_credit`. Have the operator withdraw its balance to its own wallet, in parts that it can front, once balance and credit together
pay for a lot, and early enough that it still has float to front them. That threshold keeps a small debt from going round for ever. Today only `ferry operator withdraw` does this.
It changes `decide/credit.rs` and the operator's books. Run `thin-capital` with it, since the round trip holds float for 6 blocks.

Less than a lot still can't leave the vault, so the repayment is in coins on Quay, as it is for richer operators.

## What was tried

Cashing idle credit whatever the wallet holds. That passes the test, and fails `an_operator_with_few_coins_still_earns_a_lot_after_a_quiet_day`, so it was taken out.
There an operator with 700 coins fronts 250 and cashes them. Users then take all but 20 coins in two blocks, and its credit of 430 pays for no lot. With the credit kept, it claims one.

Withdrawing the balance again was not built, since it can't cure that (reasoned). The operator must front that withdrawal itself if no other is honest, and users choose how little float it has left, and when.
Until it has a lot's credit nobody is paid, whereas kept credit is only idle, and `ferry operator cash` gets it at any time.

## Review

An independent tester only read this. The trial shows that cashing whatever the wallet holds is harmful, but not that 750 coins is the least safe bar. The two tests have about 699 and 450 coins left when they would cash, so a bar between those should pass both (reasoned). That would narrow the bug, and not cure it for a wallet of under one lot.

We then tried a bar of one lot. It passes both of those tests, and fails a new one, `and_so_does_one_that_has_a_lot_left_but_not_a_batch_more`, so it was taken out.
There an operator with 700 coins fronts 150 and cashes them. It then fronts two withdrawals of 200, and is stuck with too little for either a third or a lot. With the credit kept, it claims one and pays all three.

## Another idea, dropped on paper

A Release could be topped up from the balance that its operator had cashed, which would make cashing harmless. But [credit lives in receipts](../credit.md) so that no fork of Quay can repay it twice, and a balance exists on both sides of one.
