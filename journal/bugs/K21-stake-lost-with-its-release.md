# K21: An honest stake is lost if its Claim is mined alone and its Release is kept out of blocks

Component: operator
Status: fixed
Tests: `a_floor_between_the_releases_rate_and_the_challenges_costs_no_honest_stake`, `a_release_is_sent_again_after_a_restart_with_quay_down`

## How it shows

The first reviews listed it, from the project's own documents and journal.
An honest Claim on 80 coins is mined alone, and traffic fills the blocks at 70% of the Challenge's rate. The Challenge is mined, and the Release isn't. At 5% the Release wins, as it did at 70% for a lot of 10 coins.
A restart of the operator and of Keelchain's node during a halt did it too (reasoned).

## Cause

Sealed Releases were only in memory, and a Release is not sent with its child as a package.

## Fix

An operator keeps its newest sealed Release for each Claim in its standing, until the connector's spend is buried. A task that needs nothing from Quay sends it whenever the connector is mined and unspent (`process/releases.rs`).
The standing's format has changed. The test has a payment in place of a Release, and no test restarts real processes for this.

## Cost

The standing has a new format, and holds a Release for each open claim.

## What was left

After such a restart the Release goes at its old fee until Quay is back, and a lost disk still loses it.

Sending packages has not been tried, and would not pass the test. A Challenge pays the whole stake for 139 vbytes, and a Release has 245 to 411 before its funding.
To meet 70% of that rate it would pay 1.2 to 2.1 stakes or more (derived), so the operator loses less by letting the Challenge win. Only a smaller Release could help there.

## Review

An independent review, which ran nothing, refuted the claim that only a smaller Release could help. The sums are right, but the Challenge needn't pay the whole stake as its fee.
Let it pay a fifth, which is still at least 20 times the normal rate, and put the rest under the seal, for Quay to return if it had approved a Release. A Release could then outbid the Challenge for less than the stake, and one that lost would cost a fifth (derived).
Censoring a Challenge would be cheaper, which takes nothing while Takes are sealed. It is a medium change, to the graph and to Quay's rules.
With the veto off, Quay could also approve a Redeem for an operator that still has its Claim. That risks no stake at all, but leaves claims as a fallback only.

An independent tester ran this on real processes: the Claim mined alone, Keelchain's mempool lost, every sequencer down, and the operator killed and restarted. It sent its Release within 2 seconds, and took the lot once Quay was back. The old code sent nothing in 20 seconds. Reading found no harm from the change.

## The second fix

With [one small stake](../one-small-stake.md) a Challenge pays 100 times the normal rate whatever the lot, and a Release may spend 0.025 coin or more, so it outbids any floor that lets the Challenge in.
A miner that is bribed to leave the Release out for `release_blocks` still costs the operator its stake, as the promise allows. That is now 0.0014 coin, and it then redeems the lot.
With the veto on and a large stake, the old sums hold: see [H2](H2-challenged-claim.md).
