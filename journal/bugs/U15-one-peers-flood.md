# U15: One peer's flood can take the links' thread, and cheats' free duties can fill most of a block

Component: sequencer and consensus
Status: fixed
Tests: `padded_copies_of_an_unsweep_that_is_due_get_little_of_a_block`, `a_peer_gets_only_so_many_bytes_decrypted_in_a_second_and_a_burst_of_blocks_at_once`

A review of the project's own journal found both admitted, in [hostile peers](../hostile-peers.md) and [K38](K38-free-duties.md).

## Free duties

In the test an Unsweep is due, and each of 39 operators sends one copy that is padded to 44 KiB. Each member has one duty in every block, so they took over half of it for nothing.

Pools now refuse a copy unless it has just as many signatures and seals as that Unsweep takes. The largest, of 8 lots, is about the size of any other duty. The test was seen to fail.
We first took the seal's size from Quay's quorum, which some tests' bridges don't share with their roster.

## The links

A peer's bytes were limited only once they were decrypted. We had thought that limiting them sooner meant changing the library, but it reads through a stream of ours.
That stream now reads 128 MiB a second at most, after a burst of 32. The test was seen to fail. On real processes, a flood of 20 s cost the links' thread 2.8 s of CPU, where [an earlier run](../hostile-peers.md) took 7.8. Three cheats leave it over half idle (derived).

## Cost

No link between sequencers carries much over a gigabit, though each of two channels allowed that much.
