# PC4: A replacement was told that an idle node had no room

Component: sequencer and consensus
Status: fixed
Tests: `nor_does_a_signed_one_that_is_not_pooled_though_one_that_is_does`; `a_node_with_no_room_says_when_to_try_again`

An independent check of the promises saw it in nearly every run. While a request waited, another with its nonce got 429, "the node has no room for more requests", with no `Retry-After`.

The sequencer gave one answer for every reason not to pool a request. It now says that a rival is waiting, or that the balance is promised as fees. The code is still `busy`, since none of these is a verdict.
[U24](U24-no-retry-after.md) added the header. It costs nothing.

The tests were not run without the fix, and the case that showed it has not been rerun.

The first case was later rerun on a release build of da0c9fd5, and passed.
