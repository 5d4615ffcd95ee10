# TI5: After a refounding, old cursors and webhook ids hide new payments

Status: open
Tests: `a_cursor_from_a_bridge_that_this_one_replaces_is_refused`, which is expected to fail

An independent test kept a history cursor across a refounding, and got none of 64 new payments. A webhook's receiver dropped 20 of them as repeats.

**Cause.** Accounts stay and heights start again, and no cursor, feed number or event id names its network.

No fix was built. Refusing a cursor from the future helps only until the new Quay passes it, and new ids for every bridge would repeat events across an upgrade. The cure is for a refounded Quay to start above the old height, but the replica, the index and the engine all take 0 for the genesis. The guide says what to forget.
