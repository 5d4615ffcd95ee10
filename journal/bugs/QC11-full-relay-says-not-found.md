# QC11: A relay that started on a full disk answered 404 to everything

Component: operating and upgrading
Status: fixed
Tests: `an_indexer_starts_again_on_a_full_disk`

An independent test of Quay found it in b1c5baa3: an accepted request was "not found", even with `min_height`. It is [N900](N900-not-found-while-waiting.md), which has the cause and the fix.
The case that showed it now gets 503.
