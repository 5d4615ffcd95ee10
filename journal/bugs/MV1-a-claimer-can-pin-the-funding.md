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
