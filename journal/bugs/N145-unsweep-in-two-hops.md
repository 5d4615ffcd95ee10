# N145: Nine sequencers can take a deposit by having a Sweep of its Unsweep's output signed before that exists

Component: operator
Status: fixed
Tests: `nor_by_sweeping_an_unsweeps_output_before_it_exists`, and the cosigner's `resweeps::but_not_if_the_signers_keelchain_node_lacks_it`

## How it showed

An independent tester found it in the fix of [N121](N121-unsweep-to-a-forged-address.md), by a test in memory, and took 400 coins with no reorg. An Unsweep's outputs are known a week ahead.
Quay passed one off as an old deposit, and honest signers signed its Sweep. An operator on a fork later signed that Sweep's Unsweep to a forged address, since Keelchain had no deposit to check.

## Cause

Signers didn't check a deposit that Quay said was older than their views. Before Unsweeps, a made-up one only made a Sweep that couldn't be mined.

## Fix

A signer asks its Keelchain node for each deposit that its view doesn't show, and gives out no signature on the Sweep unless the node has it, with that address and amount.
Since [N122](N122-unsweep-of-a-vanished-deposit.md) the theft fails even without that, as the first test shows. The call stays, or sequencers could have a chain of Sweeps signed ahead, which burns a deposit in fees with no time for a Refund (reasoned).

## Cost

One call to Keelchain, for a Sweep with such a deposit only.

## Review

An independent tester ran the new call on real processes, with an honest deposit that was older than every view and was swept again after a sequencer's replacement. While a proxy had the operators' node deny the deposit, no Sweep was sent; once it showed it, the deposit was minted. The theft itself was not played, and reading found no way round the fix.
The tester also found that the fix's two tests returned early, and that neither would fail without the signer's call to Keelchain. Both now run to their ends, and the cosigner's test makes the real call.

After N122's fix, an independent tester emptied the Sweep's hash, and the theft's test failed as it should. By reading, the cosigner's test needs the real call to pass. The chain of Sweeps was not played.
