# JY1: Operators wait for a stake tree that Quay will ignore

Component: operator
Status: fixed
Tests: `a_stranger_that_pays_a_trees_price_by_a_script_path_keeps_no_deposit_waiting`
Summary: While Quay is short of stake outputs, a stranger who throws away their price every burial keeps operators from buying any, so deposits wait.

An independent review found it by reading, and the test then showed it.

Quay takes an output of a transaction that uses a script path for a Branch's, unless it has a listed price (`donations_to`). An operator counts every unburied payment whose price names an operator as a tree to come (`unburied_stake_outputs`), whatever made it.
So a payment of such a price by a script path stops operators buying until it is buried, and then gives Quay nothing. While operators counted listed prices alone, the two agreed.

The stranger loses what it pays: 0.0185 coin for each stake output that it feigns, so about half a coin every six blocks at the least stock. No user loses coins, and a deposit that waits too long is refunded.

Both now ask the view one question: which outputs of this block may be roots.
