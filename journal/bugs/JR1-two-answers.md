# JR1: Three cheats that take their streams back can keep an honest leader's block from a voter

Component: sequencer and consensus
Status: fixed
Tests: `three_cheats_that_take_their_streams_back_in_turn_keep_no_block_from_a_voter`

## How it showed

An independent review found it by reading, before any release had it. A voter lacks one cheat's requests and asks the leader. While the answer is on its way a second cheat begins a new stream, and during the second answer a third does.
The voter's third question was ignored, as the test showed. If the cheats don't vote, the view then fails. By reasoning they could do that to every honest leader's first view, and so halt Quay.

## Cause

A leader answers a voter twice, and each answer still named the requests of every stream that the voter hadn't asked about.

## Fix

The second answer spells out every request. A cheating voter could already ask for that much.
