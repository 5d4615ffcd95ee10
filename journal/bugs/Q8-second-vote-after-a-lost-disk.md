# Q8: A sequencer that lost its disk can vote to skip a view that it had voted to finalize

Component: sequencer and consensus
Status: a limit
Tests: `a_sequencer_that_lost_a_vote_with_its_disk_is_not_accused_of_equivocation`

## How it shows

The first reviews found it. Nothing forks, but the two votes look like equivocation by an honest node. Random crashes showed it in 2 of about 690 runs.

## Cause

It can't know its last vote, and Quay may need its vote to skip.

## Why no rule for rejoining alone can fix it

Take 12 sequencers: R, which comes back with no disk, 8 honest ones that are up, and 3 cheats, one of which leads the view. The leader shows block X to five of the 8, and Y to the other three.
The cheats then fall silent, and all 8 vote to skip.

- In one world the cheats also showed X to R and gave it their three votes. That made nine, so R voted to finalize. It crashed before any of its messages reached the 8.
- In the other, R crashed before it heard anything.

R and the 8 are in the same state in both, so R does the same in both. In the second, nine honest sequencers are up and must go on. Neither block can get nine votes unless honest ones vote for both,
so the view ends only by a skip, which needs R. So R skips in the first world too.

## What was considered

| idea | why not |
| --- | --- |
| Ask peers for R's old votes, or whether they voted for a block | They answer the same in both worlds. |
| Vote for the block again instead of skipping | That would pass the test, where there is one block. Above, X reaches six votes. |
| Wait longer | The cheats never speak again. |
| Send the notarization before the vote to finalize | It does. Sent is not received. |
| Vote to finalize only once a quorum has said that it saved the notarization | This does tell the worlds apart. It is a third round of votes in every block, and so a consensus protocol of our own in place of commonware's. |
| Keep the last vote off the disk, as a remote signer does | It moves the question to that device's disk. |

So the claim is for Simplex's two rounds, and a node that has lost all its memory.

## What would prevent the vote

An independent review, which read the code and ran nothing, refuted the claim that nothing can fix this. The two worlds are alike only because R may vote to finalize before anyone else has saved the notarization.
Recovery without a disk usually mends that by writing to a quorum before acting, which is the table's fifth row. That is a cost, and it needs no consensus protocol of our own.

1. **Wait in `certify` (medium to large).** The engine votes to finalize only once the application has certified the block, and allows that answer to wait. `consensus/src/closing.rs` already wraps the call.
   Hold it until 8 peers have said that they saved the notarization and the block. By [the rejoin rule's count](../rejoin.md#why-that-is-enough), one of those is honest, kept its disk, and is among any 8 that answer R.
   So R learns of every view in which it may have voted to finalize, can get the block, and need never skip there. Peers must answer for past views too, and the skip that [Q2](Q2-private-notarization.md) allows must wait for those answers.
   It costs a round trip and a synced write in every block, which [slow links](../two-hours.md) can ill afford.
2. **Count a lost disk as a fault (small).** R skips no doubtful view until its owner consents. The example has 3 cheats and R, which is one more than 12 can bear and stay live. But Quay would then halt where today it goes on,
   and the test demands progress, so this only trades one promise for another.

## Fix

The vote forks nothing inside the first trust row, and both ways to prevent it cost more than it does. The wrong answer was the accusation, and that is what is fixed. **The two votes can still be signed**, which is a limit of the design.

A vote to finalize and a vote to skip are the only conflicting pair that the rejoin rule lets an honest sequencer sign. Peers now report that pair as `vote_forgotten`: "forgot a vote, or cheats".
`equivocation` is kept for votes on two different blocks. Each kind has its own four places in the evidence. The price is that a cheat which finalizes and skips raises only the milder alarm. The test asserts that the second vote is signed.

## What failed

The first fix had a sequencer tell its peers when its disk was new or a copy, and they excused only the pairs from before that notice. A node on an image of its whole disk doesn't know that it lacks votes, so it was still accused.
And a cheat could send the notice too, so the notice proved nothing. It is deleted, with the field `follows_lost_disk` of the evidence.
