# K60: Nine keys of a past committee can stop or deceive a new client

Component: storage and syncing
Status: open
Tests: `an_operators_follower_takes_no_block_on_the_word_of_retired_keys`, `a_follower_that_knows_of_the_handovers_takes_no_block_on_the_word_of_retired_keys`, and `a_new_client_that_hears_only_retired_keys_believes_nothing`, which is expected to fail

## How it showed

The first reviews listed it, from the project's own documents and journal.
A follower with no index had heard of four handovers, and still executed a payment that the retired founders made up. The rest is reasoned.

## Cause

Only an indexer refused blocks from a committee that it no longer believed. And a client or follower that knows no later handover believes the old committee.

## Fix

A relay, a lender and a candidate sequencer take a snapshot in place of such blocks, as an indexer does.

An operator can't, since a snapshot would put it in quarantine ([H3](H3-operator-away.md)). It reads such blocks twice from one node: first to see that they lead to a block which it believes, and then to execute them. It keeps one digest for each 4 MiB, and executes a stretch only once it meets that digest again.
A digest for each block, as an indexer keeps on disk, could have taken hundreds of MiB. Its test was expected to fail, and did. It has not run on real processes with a made-up past.

## Cost

One that was away while 6 of 12 sequencers were replaced downloads the state, and lacks the blocks between. An operator downloads those blocks twice, and takes a snapshot if no one node has them all.

## What remains

- **A client that hears no honest node is still deceived.** Nine old keys can send it exactly what an honest Quay would in which they had never retired. So is any node that hears of no later handover. Only Keelchain could tell it otherwise, as the review says.

## Review

An independent review, which ran nothing, refuted the claim that nothing helps a client that hears no honest node. Let each handover spend one chain of sealed outputs on Keelchain, and name the new committee there.
Retired keys can't spend such an output again, so a client that can read Keelchain learns the sitting committee with no honest node of Quay. That is large. The claim stands for a client that is cut off from both ledgers.

An independent tester replaced two of four real sequencers. A relay and an indexer that had been away, a new relay and a successor with an empty disk each took a snapshot and were ready within 5 s, and a relay that had stayed up kept its blocks. Lenders were only read, and no made-up past was run.

## Where it stands

The fix for a client that can read Keelchain was not reached. None is possible for one that is cut off from both ledgers.
