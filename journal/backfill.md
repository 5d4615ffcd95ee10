# Taking missed blocks by the page

A sequencer that has missed many blocks takes them from a peer's replica, in `sequencer`'s `backfill.rs`.
