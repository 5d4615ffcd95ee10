# Q2: A notarization that only one returning sequencer has seen halts Quay for good

Component: sequencer and consensus
Status: fixed
Tests: `nine_of_twelve_go_on_though_20_ms_of_that_ones_messages_were_lost`, `three_of_four_go_on_though_20_ms_of_that_ones_messages_were_lost`, `or_at_least_once_it_is_restarted`, `and_though_the_cheats_send_old_certificates_while_the_nine_start`, `a_quorum_goes_on_though_a_power_cut_took_the_notarized_block_from_all_its_voters`, `one_peers_flood_costs_a_starting_sequencer_no_certificate_of_another`

## How it showed

In an independent review's simulations, a bare quorum was up and connected, and sat in one view for ever.

## Cause

A peer's answer to a [rejoining](../rejoin.md) sequencer held a notarization of view *v*. That put the frontier at *v* + 1, and no view below the frontier could be skipped.
But only a node that gets the block can leave *v* by a notarization. So this one could neither leave *v* nor help the others to.

It did pass the notarization on, once. Cheats could have that message dropped, since the split of a channel by epoch put all peers' messages back into one queue, which nobody reads during a rejoin.

## Fix

- The notarization's own view may be skipped on the word of the vote log, as the frontier may. That needs neither the block nor any message to arrive, so it also covers a power cut that took the block from every voter.
  Sending the notarization again would not have.
- A sequencer whose log is behind may have voted to finalize *v* and forgotten it. It first waits for as long as asking every peer for the block takes.
- Each epoch's channels have a queue for each peer again, after the split.

## Cost

If the block is gone and the quorum needs a sequencer with an old or empty disk, Quay goes on after about 10 s. That sequencer's vote may then contradict a forgotten one, as it could at the frontier already,
within the same bound on lost disks. Each vote passes through one more task on the engine's thread, which wasn't measured.

## Review

An independent review found no fork or halt in [72 random runs](PF4-old-backups.md#review) of power cuts. In two, a sequencer with an empty disk skipped a view that it had voted to finalize.
No running sequencer had voted to finalize there, so both look like the vote that was [already left open](../rejoin.md#the-one-vote-that-is-left-open).

By reading, the wider skip needs as many forgetful signers for a fork as the old one: 3 beside 3 cheats. A backup that was taken within the notarized view counts as level, so it may cast that vote with no wait.
