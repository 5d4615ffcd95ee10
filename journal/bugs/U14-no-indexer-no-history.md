# U14: No indexer, no history

Status: open
Tests: `a_bridge_with_no_indexer_still_shows_an_old_withdrawal`, which is expected to fail

A bridge can be founded with no indexer, and then forgets each crossing 12 blocks after its end. A review found it admitted in the journal.
An indexer that starts later recovers them only while a sequencer keeps block 1.

No fix was built. Having the ceremony demand `--indexer` would prove only that a URL was typed. Keeping rows until an indexer has them needs indexers to be members, and lets the state grow without bound.
What is left to try is for every operator to keep the archive's leaves, and serve them to indexers.

That was weighed again, and not built. It needs a store in every operator, a call by which indexers fetch from it, and a conversion, and it still wouldn't keep transfers. So no fix has been tried.
