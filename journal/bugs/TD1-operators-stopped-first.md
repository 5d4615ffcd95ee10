# TD1: If the operators stop before the sequencers, one absent member keeps Quay halted

Component: sequencer and consensus
Status: a limit
Tests: `quay_resumes_unaided_with_one_operator_that_had_not_kept_up`, which is expected to fail

## How it showed

An independent test of [N422](N422-images-of-disks-drop-blocks.md)'s fix stopped both operators, and 8 s later every sequencer. All came back on their own disks but one operator. Quay stayed halted, with `history_lost`, until that one came too. The last release resumes.

## Cause

An operator that was over 5 s behind doesn't count as a witness, and the sequencers then [wait for every member](../old-images.md), or for consent.

## Why it stays

Those who are back have the same disks and hear the same as in another run: images of the sequencers are taken at the moment when they stopped here, the absent operator then returns, a payment is confirmed, and everything stops.
Resuming in the first run drops the payment in the second. Confirmed data comes before availability, and this halt ends with the owners' consent, which the alarm asks for.

Resuming on all sequencers and any operator would pass this case, and bring back [N146](N146-stale-operator-ends-the-wait.md) for images. Leaving out operators that Quay had suspended would spare only a long-dead one, and was not built.

A second reader [tried to refute this](../old-images.md#attempts-to-refute-the-argument), and could not.
A third, who tested other fixes, found no refutation either.

The scenario `bank-run` is a case of it. Every operator is gone for good when all sequencers restart, so the vault pays its users only once the owners have consented. The scenario now has them do so, once every sequencer has raised `history_lost`, and fails if one goes on unaided.
