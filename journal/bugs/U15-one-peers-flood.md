# U15: One peer's flood can take the links' thread, and cheats' free duties can fill most of a block

Status: open
Tests: none for the links' thread. For the rest, `padded_copies_of_an_unsweep_that_is_due_get_little_of_a_block`

A review of the project's own journal found both admitted, in [hostile peers](../hostile-peers.md) and [K38](K38-free-duties.md).

## Free duties

In the test an Unsweep is due, and each of 39 operators sends one copy that is padded to 44 KiB. Each member has one duty in every block, so they took over half of it for nothing.

Pools now refuse a copy unless it has just as many signatures and seals as that Unsweep takes. The largest, of 8 lots, is about the size of any other duty. The test was seen to fail.
We first took the seal's size from Quay's quorum, which some tests' bridges don't share with their roster.

## The links

A peer's bytes are limited only once they are decrypted.
