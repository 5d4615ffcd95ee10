# JL2: A claimer that has only its words can't tell that its secret is out

Component: wallet
Status: fixed
Tests: `a_claimer_whose_claim_is_dropped_needs_no_disk_and_no_quay_to_send_it_again`, `each_side_finds_a_funding_from_its_key_and_the_claimer_takes_none_with_other_terms`

An independent review found it by reading. A funder pays late, so that the claimer shows its secret with just 36 blocks left. The claim is then dropped, by a reorg or a full mempool, and the claimer loses its disk.
`swap finish` finds the lock, sees no claim, and takes it to be too late to show the secret. A dishonest funder that saw the claim takes its refund, and then unlocks.
So promise 156 failed there, though the claimer kept to its deadlines. A refounding has the same effect as a lost disk, since notes are kept by network.

## Cause

Only a note said that the secret was sent, and the last block for showing it was also the last for sending it with no note.

There were two more of the kind. A disk from a backup has a note that says that the secret is not out. And a claimer found its swaps only on Quay, so with no disk and no node of Quay's it found nothing.
The test has all three, and each lost its coins on the old code.

## Fix

Keelchain alone now says whether to claim. The funding must be deep by a fixed block, and for 72 blocks from then any copy of the wallet claims. A funding has a marker for the claimer too.
[Swaps](../swaps.md#what-a-side-knows-only-from-its-disk) has the options, and why a record on Quay was not enough.
