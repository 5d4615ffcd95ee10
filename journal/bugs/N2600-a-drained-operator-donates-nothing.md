# N2600: A burst of deposits waits while the only operator at work has fronted all of its coins

Component: operator
Status: fixed
Tests: `and_with_half_a_coin_left`; its control is `with_the_veto_off_it_restocks_after_a_burst_that_takes_all_of_its_stock`

Bringing back [an eased test](U42-shedding-tests-were-eased.md) under the default settings showed it. A lone operator has half a coin left and 100 coins of credit. A deposit that needs 60 lots finds Quay with 24 stake outputs, and is never planned. Its owner can refund it.

**Cause.** An urgent donation takes at most an eighth of the wallet, and the smallest tree costs more. The operator's credit is under a lot, so it isn't repaid either: [K29](K29-small-credit-waits.md).

**What was weighed.** Letting the smallest tree take the whole wallet was dropped on paper. Nothing repays a donation, and an operator with no coins can't pay for the Claim that would repay it.

**What was tried.** While deposits are held back, we let a donation take the whole wallet, and then also had it choose the smallest tree. The test failed as before, both times, so neither was kept.
By reading, 0.4 of that half coin is the fee reserve, which funds no such payment. The rest is under the smallest tree's 0.067 and the 0.05 that a payment must leave. So a cure must give away the reserve, and the burst needs four such trees.

**Fix.** The operator is drained only because its credit is under a lot. So while deposits wait for stake outputs that it can't afford, it [has a lot cut](../small-credit.md#cutting-a-lot) at once, claims that, and then pays for the tree.
The test had been expected to fail, and now also signs the migration. A cut needs a coin of the fee reserve, and four of Quay's stake outputs. Without either, someone must donate.
