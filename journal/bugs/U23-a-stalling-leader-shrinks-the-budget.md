# U23: A stalling leader shrinks the budget

Status: open
Tests: `a_leader_that_stalls_has_nobody_turned_away_from_a_quay_with_room_to_spare` (expected to fail)

A leader that stalls can have Quay refuse up to a sixth of withdrawals.

A review of the project's own documents and journal found it admitted there.

## Cause

A queue that grows through views with no block counts as an overload. The first budget is 70% of what blocks held lately, which is then nothing.

## What to try

No fix has been built. Leaving such views out is not enough by itself: a starved Quay loses views too, and only the budget ends that. The two could be told apart by whether the views were all one leader's.
