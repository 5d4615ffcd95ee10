# U34: Operators' calls to each other can be read on the way

Component: operator
Status: fixed
Tests: `a_link_cant_read_what_one_operator_asks_another`, `shares_are_read_from_the_holder_of_the_peers_key_and_from_no_other`

## How it showed

A review of the project's own journal found it admitted in [the members' channel](../members-channel.md).
At an `http://` address, the calls for shares of Vetoes, attestations, vouches and landmarks were plain. They hold no secret and can't be forged, but a link could drop these calls and pass the rest.

## Fix

They use the members' channel, with a client for each operator that takes only that operator's key. Taking any key would have been shorter, but then whoever is on the link could end the TLS there, and still choose what to pass.
The routes still answer plain calls. The first test was seen to fail; the others were written with the fix.
`check/captured-in-a-storm.toml`, whose operators must trade shares of Vetoes, passed once on real processes: none of 300 false claims matured.

## Cost

An attester's connection lasts for one turn, and now takes one more round trip. Calls are made four blocks ahead, which should hide that while blocks are large. At worst an operator checks a block's signatures itself.
That was not measured between continents.
