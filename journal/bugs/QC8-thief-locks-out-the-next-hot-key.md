# QC8: A leaked hot key locks the next one out for 30 days

Component: rules
Status: fixed
Tests: `each_new_hot_key_has_room_whatever_the_last_one_did`

## How it showed

In an independent test a leaked key made 4,096 tiny payments with scattered nonces and an expiry of 30 days. Four weeks after it was replaced, the new hot key still couldn't pay.

## Cause

All hot keys shared one limit of 4,096 unexpired runs.

## Fix

A new hot key gets half of the room that it finds: 4,096 runs, then 2,048, and so on, until what it found has expired. The owners always keep 64. The test failed before the fix, with a second key that could begin no run.
The first case passes after it. It restarts every sequencer with no operator up, so its set-up needed the owners' [consent](../old-images.md).

Dropping the old key's runs would let its requests land again if that key were ever brought back. Spilling them would leave every later request with no proof of its fate for a month.

## Cost

A row for each account with a hot key. Seven hot keys that all leak and fill their room within one month leave none for an eighth, until their runs expire.

Rerun on the programs of `f72f98c4`, from a copy whose owners consent after the restart: the new hot key paid 28 days after the rotation. A second reader found that the copy changes only the set-up.
