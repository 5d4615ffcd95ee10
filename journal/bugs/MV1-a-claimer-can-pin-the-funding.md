# MV1: A swap's claimer can pin the funding by its marker, and take it once the lock has returned

Component: wallet
Status: fixed
Tests: `a_markers_key_cant_spend_it`

## How it showed

An independent review read the code. Its test showed that Keelchain took the claimer's spend of its marker. The rest is reasoned, and was not played.

1. The funder sends its funding, and fees rise before that is mined.
2. The claimer spends its marker in a child of 100,000 vbytes, at a few units a vbyte. That shows no secret.
3. A replacement must now pay all of the child's fee. For a cancellation that is over the wallet's cap of 1,000 units a vbyte, so the funder can't cancel. Under the cap, it pays that fee.
4. If fees stay up for 292 blocks, the lock returns. The claimer then pays for the funding to be mined, and claims it in the same block.

The claimer's marker was new, and in no release. Until then only a claim could spend a waiting funding, and a claim gives the funder the secret.

## Fix

A marker's key is now one that nobody holds, and the wallet's key is only committed to. Markers were never meant to be spent, so nothing is lost.

## Review

An independent attack read every output of a funding, and found no pin.

| output | why the claimer can't spend it unnoticed |
| --- | --- |
| A marker | Nobody holds its key, and its only leaf ends in a push of zero. The claimer's key enters that leaf only as a hash. |
| The swap's output | The funder builds both leaves. The claim takes a secret of exactly 32 bytes, which is the witness's first item, so the funder reads it. |
| The change | It is the funder's, whose wallet spends only confirmed coins. |

`a_claimer_that_pins_a_waiting_funding_pays_for_it` has the claimer hang its claim on a late funding, and the funder unlocks with that secret. The child was of the usual size.
The attack did find another way to keep a funder from cancelling, [NL2](NL2-a-funding-that-cant-be-cancelled.md).
