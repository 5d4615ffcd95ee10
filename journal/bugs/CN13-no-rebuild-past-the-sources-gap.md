# CN13: An index can't be rebuilt from an indexer that began late

Component: API and Rust client
Status: fixed
Tests: `an_empty_index_gets_all_that_an_indexer_which_began_late_has`

## How it showed

An independent test gave an empty index such a source. It got nothing.

## Cause

Both the history and the archive were copied only from the first place of a gap, and the archive only for its first gap.

## Fix

An indexer says where its own gaps end, and the other copies from there. For the archive it gives the peaks at that place. They need no trust: the path of the last leaf that follows them has them as its left siblings. The test was seen to fail without the fix, and the first case, run again on real processes, passes.

## Cost

One more binary call. The alarm stays, for what no source has.
