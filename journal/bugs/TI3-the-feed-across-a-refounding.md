# TI3: Across a refounding, the feed lost customers' deposits

Component: founding and recovery
Status: fixed
Tests: `crossings_that_are_mined_after_the_halt_count_once_and_the_rest_can_never_be`, for the list

An independent test followed the feed through a refounding. Its back end skipped new credits, and a deposit that the refounding minted was in neither feed.

**Cause.** The new feed starts at 1, and took a number past its end. The opening balance is one entry, and nothing said what it was made of.

**Fix.** The feed refuses a number past its end, and `ceremony show --account` lists the crossings that the refounding ended. The guide has the steps. The assertion came with the fix.
A back end that ignores them, and first calls once the new feed has passed its old number, is [TI5](TI5-old-cursors-after-a-refounding.md).

Rerun, the first case stops in its own code once the feed gives no page, so the guide's steps have not been run on real processes.
