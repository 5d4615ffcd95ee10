# U38: What a refounding can miss

Component: founding and recovery
Status: a limit
Tests: `the_deposits_of_a_sweep_that_no_state_knows_are_minted_as_quay_would_have`, and `a_false_claim_costs_its_bond_though_another_side_had_halted_before_it`, which is expected to fail

A review found three things admitted in the journal.

## A Sweep that no state has

A rival that Quay had discarded stranded its deposits, if a deep reorg let it in. So did a Sweep of blocks that were lost. Such a Sweep is now [read from Keelchain](../refounding.md#the-books). A first form of its test was seen to fail, with 160 coins for 167.
On real processes, a deposit that only lost blocks held was minted, and a gift covered their Payout.
It costs one scan of unspent outputs as the deed is made. A lot with no graph moves only by the seal, and one whose set of signers no state has can't be recognised.

## A stopped sequencer's later blocks

They are missed if nobody reads its folder. The files that members do have are just those of a run in which Quay halted earlier, so no command can do better. Where the blocks left a trace on Keelchain, a Sweep is minted and a Payout is named.

## A cheat's bond

It comes back if another side of a fork halted before the false Claim. Take a second run, in which that side went on, approved an honest operator's Claim, and halted, a miner took the Claim without its Release, and nobody saved that side's last state.
The states and Keelchain are the same in both, so any rule that takes the cheat's bond takes the honest one's. [N818](N818-a-claim-on-the-other-side.md) chose to take neither.

## Where it stands

The first is fixed. No cure can exist for the other two, by the arguments above, so they are among [the limits](../../docs/limits.md#what-cant-be-undone).
