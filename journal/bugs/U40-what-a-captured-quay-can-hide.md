# U40: What a captured quay can hide

Component: watcher
Status: open
Tests: `a_captured_quay_hides_no_lot_from_a_watcher` (expected to fail), `a_settled_block_that_stops_every_duty_is_reported`

A captured Quay can hide lots from watchers, mint for a lot with no graph, or stop an operator with no alarm.

A review of the project's own documents and journal found it admitted there.

## The missing alarm, which is fixed

A node does no duty until its view holds the last block that Quay has settled. Captors could name one far ahead. The alarm `keelchain_lost` looked only at Quay's buried block, so the operator stopped with a clean `/health`.
It now looks at the settled block. The second test was seen to fail without that. It calls the alarm's check, and no real process was shown such a state.

## What is left

- **Hidden lots.** A watcher knows the vault only from Quay, so it can't challenge a claim on a lot that is left out, and raises no alarm. The first test shows it. Anyone can make a transaction that looks like a Claim, so an alarm for unknown lots would be a stranger's to raise.
  Captors can seal a Release for any claim, so a Challenge would not stop them anyway.
- **A lot with no graph.** With the veto on an operator checks each minted lot's graph, and stops. With it off it doesn't. No test shows that, and checking there too has not been tried. It would cost each operator a second check of every graph.

## Where it stands

No fix has been tried for either of the two that are left.
