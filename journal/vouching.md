# Vouching for a snapshot

*Replaced by [one state machine, and attestations on Quay](trust-in-quay.md). What follows is the earlier design.*

**With the veto off, a running operator that is sent to a snapshot fronts nothing until another operator, which executed the skipped blocks, signs for the same state.** This narrows a high finding and doesn't close it: an operator that starts still takes Quay's state on trust.

Later work [made the checked state survive a restart](bugs/H10-restart-launders.md), and [added a quarantine](bugs/H3-operator-away.md). What follows is the design before those.

## The problem

Nine sequencers could say that their blocks were pruned, and hand every operator a snapshot with other people's coins in their own account. Operators fronted the withdrawals and took lots in repayment, until the vault was empty and the last of them went unpaid.
The sequencers chose the moment, and no operator stopped ([the review](reviews-of-the-cures.md#attestations-and-unchecked-roots)).

Is a cure worth anything, given what those nine can do anyway? The other ways that we know to a running operator's coins are bounded and noticed. A fork pays twice for a block, until operators see each other's Payouts. A false fact is caught within 5 blocks. Bonds are small beside the vault.
The snapshot had no such bound.

| option | why, or why not |
| --- | --- |
| Check the snapshot against Keelchain | That shows only that the balances add up. Thieves move users' coins to themselves, as the tests do, and the vault is drained all the same. |
| Stop after any snapshot, as with the veto on | One line less. But an operator that merely fell behind would need its owner, and a stranger who floods Quay can shorten its history to minutes (derived). |
| Ask for a signature at every start too | The whole cure. But a lone honest operator that crashes would wait for 39 cheats, and after a power cut all would wait for each other. That gives up the first row of the trust table for a rarer case. |
| Take any running operator's signature | One operator that was deceived as it started would pass that on to all. |
| **Take the signature of one that executed a block which the asker executed, and all since** | Below. |

## How it works

Each operator remembers the digests of the last 4,032 blocks that brought a higher Keelchain block, and forgets them if it misses a block or stops trusting Quay. One that has missed blocks names the last such block that it executed, and asks the others in turn.
One that has executed none yet is still starting, and takes the snapshot on trust.
An operator that remembers that block signs its digest together with that of its newest head whose facts it has checked. The asker needs the same head. Both check that head's root, since [operators that keep no trie](no-trie.md) can share a header and not a state.

Keys come from the rosters that follow from the founders, as for [attestations](attestations.md), and one signature is enough for the same reason: 9 sequencers and an operator can rob the vault anyway.

No one cheat or stranger can stop an operator by this. Sending it to a snapshot takes more nodes than may cheat, or a long outage of its own. A cheat that is asked can cost it 20 seconds in each round. A stranger that asks makes an operator keep its trie, as a call for a proof does.
[A review](reviews-of-the-cures.md#halting-by-vouching) found that one sequencer or a stranger could keep an operator stopped, and both are cured.

Two tests in `cluster_trust`'s `vouching::` failed before the change, with an offer to pay the forged balance. The third shows an operator going on after an honest snapshot. No test plays a false root or an unchecked fact at the operator that vouches.

## A wrong guess

We took the 5 blocks for granted, and they weren't so. An operator put off checking a set of facts while their buried block was not in its view, as after a deep reorg. So Quay could tell its lie under a made-up hash, and name a true block in its next facts.
Operators then fronted, and took lots, until the made-up block had left their view: two days in production, with no alarm. That would have made vouching pointless.
Facts are now checked whenever the view holds Quay's newest buried block, which fronting needs: `a_false_fact_cant_hide_under_a_buried_block_that_was_never_mined`.

## What is left

All reasoned, but the first and third, which have tests.

- **An operator that starts believes a forged snapshot, and the facts of the blocks that it catches up on.** One is enough to drain the vault, as fast as its float turns over. Among 40 some restart is never far off, and a snapshot too large for memory may force one.
  What has changed is that the others stop and raise `quay_untrusted`: for a snapshot, a false fact, or that operator's Payout on a chain that they don't have. A cure needs the checked state to survive a restart, and some answer for an empty disk.
- **Operators front while facts are in doubt.** A false Sweep that Quay calls buried up to 5 blocks early is fronted until then. The operator then stops and claims nothing new, so the loss is its own. Waiting for each check would stall operators on slow links.
- **An operator that is cut off for longer than Quay's history needs a restart if nobody can vouch**: all others cheat, were cut off too, or have restarted or jumped since, or it lists none. Before, it went on by itself.
- **With `flush = "rarely"`, an operator that was deceived as it started can vouch** for as long as the others take false roots for true, up to an hour. `ferry ceremony` writes `lazily`, which checks every root.
