# N2401: An operator's books put the bumps of its claims under its wallet's own payments

Component: operator
Status: fixed
Tests: `the_child_of_a_branch_is_a_fee_for_a_claim`, and every seed of the simulation

It showed in 9 of the first 40 seeds, once [the simulation compared books line by line](../books-in-the-simulation.md). The profit was right, and two of its lines were not.

A Branch's anchor pays the operator's wallet, so its child spends nothing else, and looked like coins being sorted. It is now known by that anchor, and a Release's child by its version. Both count under `claim_fees`.
A Merge's or a Cash's child of version 2 can't be told from a payment by itself, and is made only once 24 approvals are used up.

Our first guess was that every such child is of version 3. The simulation showed that an operator's Branches are not. The test was seen to fail without the fix, which costs nothing.

We forgot that the audit keeps books of its own, and `check/attesters-vanish-with-books-open` then failed. The audit now sorts those children the same way, and that run's record passes.
The simulation's own figures lacked a Release's child, which failed five new seeds. They now have it.
