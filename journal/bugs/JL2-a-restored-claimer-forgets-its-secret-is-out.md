# JL2: A claimer that has only its words can't tell that its secret is out

Component: wallet
Status: open
Tests: none

An independent review found it by reading. A funder pays late, so that the claimer shows its secret with just 36 blocks left. The claim is then dropped, by a reorg or a full mempool, and the claimer loses its disk.
`swap finish` finds the lock, sees no claim, and takes it to be too late to show the secret. A dishonest funder that saw the claim takes its refund, and then unlocks.
So promise 156 fails there, though the claimer kept to its deadlines. A refounding has the same effect as a lost disk, since notes are kept by network.

## Cause

Only a note says that the secret was sent. A swap that is found from the words starts as if it was not.

## What was weighed

A claimer with no note could claim until a few blocks before the refund. One that had shown nothing would then race the refund, and could lose what it would have kept. That was not built.
