# U15: One peer's flood can take the links' thread, and cheats' free duties can fill most of a block

Status: open
Tests: `padded_copies_of_an_unsweep_that_is_due_get_little_of_a_block` (expected to fail). None shows the links' thread

A review of the project's own journal found both admitted, in [hostile peers](../hostile-peers.md) and [K38](K38-free-duties.md).

In the test an Unsweep is due, and each of 39 operators sends one copy that is padded to 44 KiB. Each member has one duty in every block, so they take over half of it for nothing.

No fix was tried. Pools could refuse a copy with the wrong number of signatures, which would leave cheats only the Unsweep's true size. For the links, a peer's bytes would have to be limited before they are decrypted, which is inside the library.
