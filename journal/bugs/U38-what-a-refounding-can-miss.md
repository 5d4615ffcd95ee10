# U38: What a refounding can miss

Status: open
Tests: `a_false_claim_costs_its_bond_though_another_side_had_halted_before_it`, which is expected to fail, for the last part only

A review found three things admitted in the journal. No fix was built.

- A stopped sequencer's later blocks are missed if nobody reads its folder.
- A rival Sweep that Quay had discarded strands its deposits, if a deep reorg lets it in. No state has its plan.
- A cheat gets its bond back if another side of a fork halted before its false Claim. [N818](N818-a-claim-on-the-other-side.md) chose that over taking an honest operator's.
