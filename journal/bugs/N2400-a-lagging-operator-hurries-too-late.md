# N2400: An operator whose node lags bids up to its ceiling for a withdrawal that is late already

Component: operator
Status: fixed
Tests: `an_operator_whose_node_lags_does_not_hurry_for_a_withdrawal_that_is_late_already`

The simulation found it, with `--faulty-nodes --seeds 772`: an operator paid 0.15 coin for a Payout that was 12 blocks old. Later changes had shifted that seed, so we played its scenario under 128 other runs of luck, and six failed.

A Payout that blocks leave out skips to its highest bids in a withdrawal's last blocks. The operator told that age by its own node's tip, so it hurried two blocks after that could help. It now goes by Quay's tip, if that is higher.
The test was seen to fail first, with a fee of 0.48 coin. The fix costs nothing.

Only one of the six was this bug. In the other five the books were wrong: they took a partial Payout's padding, which holds nothing, for coins given away. All 128 now pass.
