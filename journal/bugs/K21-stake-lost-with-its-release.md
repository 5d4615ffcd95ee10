# K21: An honest stake is lost if its Claim is mined alone and its Release is kept out, or forgotten while Quay is down

Status: open
Tests: none yet

## How it shows

Reasoned. A fee floor between the Release's rate and the Challenge's does it, and so does a restart of the operator and of Keelchain's node during a halt.

## Cause

Sealed Releases are only in memory, and a Release is not sent with its child as a package.

## What to try

Save them, and send packages. Fees above the stake's worth can't be helped.
