# N551: In one simulated history, an honest operator paid more than the simulation's books allow

Status: open
Tests: none, since no seed of today's dice is known to play it

## How it showed

Seed 7718 of `--replacing` failed with "honest operator 2 gave its coins away", on a draft in which a slandering sequencer sent its budget of work by `stage.request`. That drew dice in block 10, and so played another history.
The reports now draw none, so that every known seed keeps the history that it was chosen for. To see it again, put that call back at "Admit work by its cost, from one budget".

## Cause

Not found. No honest sequencer reported a budget in that run. A storm of Challenges had the going rate at about 27,000 times normal, a reorg of 3 had just reopened five batches, and the operator offered a Payout for each.
It may have believed the spike early for the sake of the queue (`believed_anyway`), which the books' `forced_fee` doesn't seem to allow for. Then either of the two is wrong.
