# TH11: Beside a lagging indexer, `verify` calls a true statement false

Component: API and Rust client
Status: fixed
Tests: `a_crossing_is_lacked_only_if_every_indexer_has_caught_up_and_lacks_it`

An independent test verified a statement with archived deposits while the second of two indexers was behind, and got the words for a forgery.
Its cause, fix and cost are [TH6](TH6-lagging-indexer-strips-references.md)'s. The case that first showed it passes.
