# JY2: A refounding doesn't return an undone Payout's share for stakes

Component: founding and recovery
Status: fixed
Tests: `an_undone_payouts_share_for_stakes_is_taken_back_from_the_operator_that_got_it`, `a_payouts_shares_are_kept_for_as_long_as_a_deep_reorg_could_be_told_to_have_undone_it`
Summary: If a deep reorg undoes a Payout that repaid stakes, the refounding charges its operator for credit that another operator got.

A Payout states its whole escrow as its credit. Quay credits its operator with less, if [some of the fee repays stakes](../stakes-from-fees.md).
`return_escrow` took back the stated credit of an undone Payout, all from that operator, and whoever was repaid kept the share. In the test, one operator's new balance was 0.023 coin too low and another's as much too high. No user's was wrong.

Quay now keeps each Payout's shares in `stake_shares`, for as long as `settled` lists that Payout. A refounding finds undone transactions in `settled` alone, so it has the shares of every one, and takes each back from the seat that got it.
The books are then as if the Payout had never been buried. A rival that took its place earns its whole credit, as does any Payout that Quay didn't settle.

Working the shares out afresh was turned down: they depend on the debts at that block, which are gone once they are paid. Tallies hold only a day's total.
