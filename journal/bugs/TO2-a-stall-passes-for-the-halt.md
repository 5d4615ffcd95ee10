# TO2: `ferryd upgrade` took a stall for the voted halt

Component: operating and upgrading
Status: fixed
Tests: `a_state_at_which_the_vote_has_not_halted_quay_converts_nothing`

An independent test ran the command during a 12-second stall of a rules-3 Quay. It converted the folder at that block. Quay went on, and the node's index was left with a gap.

**Cause.** Only a state from the node's own folder was checked to be the vote's. One from peers or from a file was taken as it came, as it must be for rules 2, which has no vote.

**Fix.** A state whose next block is under rules 3 is refused, wherever it comes from. `ferry devnet upgrade` stops every node itself, and so needs no vote.
The test came with the fix. Its state is an edited one, since no stored folder has a certified state of that kind. The first case was rerun, and passed.
