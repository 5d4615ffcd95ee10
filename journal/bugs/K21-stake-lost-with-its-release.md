# K21: An honest stake is lost if its Claim is mined alone and its Release is kept out, or forgotten while Quay is down

Status: open
Tests: `a_floor_between_the_releases_rate_and_the_challenges_costs_no_honest_stake`

## How it shows

The first reviews listed it, from the project's own documents and journal.
An honest Claim on 80 coins is mined alone, and traffic fills the blocks at 70% of the Challenge's rate. The Challenge is mined, and the Release isn't. At 5% the Release wins, as it did at 70% for a lot of 10 coins.
A restart of the operator and of Keelchain's node during a halt does it too (reasoned).

## Cause

Sealed Releases are only in memory, and a Release is not sent with its child as a package.

## What to try

Save them, and send packages. Neither has been tried, and neither would pass the test. A Challenge pays the whole stake for 139 vbytes, and a Release has 245 to 411 before its funding.
To meet 70% of that rate it would pay 1.2 to 2.1 stakes or more (derived), so the operator loses less by letting the Challenge win. Only a smaller Release could help there.
