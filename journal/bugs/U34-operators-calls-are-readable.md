# U34: Operators' calls to each other can be read on the way

Status: open
Tests: `a_link_cant_read_what_one_operator_asks_another` (expected to fail)

A review of the project's own journal found it admitted in [the members' channel](../members-channel.md).

At an `http://` address, the calls for shares of Vetoes, attestations, vouches and landmarks are plain. Each answer is signed, and is served to any stranger who asks, so a link learns no secret and can forge nothing.
It can drop these calls and pass the rest.

No fix was tried. The change is small: the two clients would use the members' channel. But an attester's connection lasts for one turn, so each turn would pay for a handshake, within a patience of 200 to 800 ms. That must first be measured between continents.
