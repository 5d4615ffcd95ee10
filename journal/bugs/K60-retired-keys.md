# K60: Nine keys of a past committee can stop or deceive a new client, or have an operator that was away execute a made-up past

Status: open
Tests: `an_operators_follower_takes_no_block_on_the_word_of_retired_keys` (expected to fail), `a_follower_that_knows_of_the_handovers_takes_no_block_on_the_word_of_retired_keys`

## How it showed

The first reviews listed it, from the project's own documents and journal.
A follower with no index had heard of four handovers, and still executed a payment that the retired founders made up. The rest is reasoned.

## Cause

Only an indexer refused blocks from a committee that it no longer believed. And a client or follower that knows no later handover believes the old committee.

## Fix

A relay, a lender and a candidate sequencer take a snapshot in place of such blocks, as an indexer does.

## Cost

One that was away while 6 of 12 sequencers were replaced downloads the state, and lacks the blocks between.

## What remains

- **An operator still executes them.** A snapshot would put it in quarantine ([H3](H3-operator-away.md)), which would trade the 2 hours for this. It checks those blocks against Keelchain, as it does a captured Quay's.
  A cure would read the blocks twice, first to see that they lead to one that it believes, as an indexer does to fill a gap. That is untried.
- **A client that hears no honest node is still deceived.** Nine old keys can send it exactly what an honest Quay would in which they had never retired. Only Keelchain could tell it otherwise, as the review says.

## Review

An independent review, which ran nothing, refuted the claim that nothing helps a client that hears no honest node. Let each handover spend one chain of sealed outputs on Keelchain, and name the new committee there.
Retired keys can't spend such an output again, so a client that can read Keelchain learns the sitting committee with no honest node of Quay. That is large. The claim stands for a client that is cut off from both ledgers.

An independent tester replaced two of four real sequencers. A relay and an indexer that had been away, a new relay and a successor with an empty disk each took a snapshot and were ready within 5 s, and a relay that had stayed up kept its blocks. Lenders were only read, and no made-up past was run.
