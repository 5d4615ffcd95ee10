# K60: Nine keys of a past committee can stop or deceive a new client, or have a relay execute a made-up past

Status: open
Tests: `a_follower_that_knows_of_the_handovers_takes_no_block_on_the_word_of_retired_keys`

## How it shows

The first reviews listed it, from the project's own documents and journal.
In the test, a follower with no index has heard of four handovers, and still executes a payment that the retired founders made up. The rest is reasoned.

## Cause

A client or follower that knows no later handover believes the old committee.

## What to try

Check for later handovers in every follower. Nothing helps a client that hears no honest node.

## Review

An independent review, which ran nothing, refuted the claim that nothing helps a client that hears no honest node. Let each handover spend one chain of sealed outputs on Keelchain, and name the new committee there.
Retired keys can't spend such an output again, so a client that can read Keelchain learns the sitting committee with no honest node of Quay. That is large. The claim stands for a client that is cut off from both ledgers.
