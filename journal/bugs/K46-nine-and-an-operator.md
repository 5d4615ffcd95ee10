# K46: Nine sequencers and one operator can rob the vault, though the brief promises safety from one honest operator

Component: operator
Status: open
Tests: `quay_captured_with_one_operator_the_vault_is_robbed_past_all_the_honest_ones`, `without_the_veto_a_captured_quay_and_its_operators_rob_the_vault` (both expected to fail)

## How it shows

The first reviews listed it, from the project's own documents and journal.
The trust tests show the robbery. With the veto on it fails, but one cheat can then freeze the vault.

## Cause

Keelchain takes the seal's word for who is owed.

## Where it stands

**A fix remains untried.** We have no argument that a whole fix is impossible on Keelchain. We have one for designs that use only keys, thresholds and timelocks, in which each operator more that a robbery needs is one fewer that can freeze the vault.
So we ship none of those as the default. A proof system escapes that argument. Nobody has built one, or shown that it can't work.

## What to try

Two independent studies weighed the cures, and neither is built. [Our own argument](../signatures-alone.md) that none exists covers only designs in which every secret can be revealed whatever Quay's history is.

### A proof of Quay's history

A claimant would prove that users' own signatures gave up what its Payouts paid, and a false proof would hand the challenger the secret that kills the claim. The pieces were timed on six cores of a busy machine, so they may be up to twice as fast.

| piece | figure | |
| --- | --- | --- |
| A transfer, with keys and hashes that suit a circuit | 31,489 constraints | measured |
| The same with our ed25519 and SHA-256, so every account's key must change | about 8 million | derived |
| One large Payout's txid, in Groth16 | 4.8 million constraints, 24 s, 6.3 GB | measured |
| A block of the peak, folded by Nova | 275 s: enough for ten-minute blocks, and 140 times too slow for our tests | derived |
| Nova's compressed proof | 13 kB, where the garbled lock reads 128 bytes | measured |
| One dispute | 52,000 vbytes for today's 293, so the worst storm fills 8,000 blocks for 59 | derived |
| The code | 40,000 lines or more, and a trusted set-up | a guess |

Cost is not the main obstacle. **Nobody found a way to prove which history counts.** Nine sequencers can make 4,000 valid histories, and withdraw one deposit in each. A circuit can't tell a mined transaction from a signed one, and Keelchain's headers cost nothing to forge.
Nor is there a useful first stage: a proof of Payouts alone is met by thieves who pay themselves, and a fraud proof needs blocks that they can withhold. A limit on the rate must allow the peak's 620 coins a block, which empties the vault in 22 days.

### Making the loss smaller

Both designs are reasoned, and untested.

| design | gains | costs |
| --- | --- | --- |
| **Two tiers.** A float of about 120,000 coins keeps today's rules. Any operator can veto a claim on the rest, which moves with the seal and 27 operators. Quay takes a withdrawal only while the float covers it. | Nine sequencers and up to 26 operators take 6% of the vault, and new deposits. | 14 absent or hostile operators can stop withdrawals beyond the float. The veto's open bugs reach every bridge. A repayment is 1,041 vbytes. Perhaps 6,000 to 10,000 lines. |
| **A day's notice.** A lot moves at once only with the seal and 27 operators. Any other way starts with a public notice, which 4 sequencers can freeze for 144 blocks. | Thieves who merely copy all the sequencers' keys and 26 operators' take about 6%, while 7 sequencers run. | Nothing against nine who really cheat. 144 signatures a lot, 1,150 vbytes a repayment, and another migration of every lot. |

The first is the one to build, since only it touches this bug. A later proof would replace just its 27 signatures. Either needs every operator to check every request's signature, in place of [attestations](../attestations.md).

What has no fix is that nine sequencers can stop Quay, or confirm two histories.

## Review

An independent review read the changed test, and ran nothing. It is as strict as before: the thief must still have the lot, and Quay must still raise its alarm, or the test fails with another message.
The expected message is now the last assertion's alone. The earlier one was also that of the world's own check of solvency, so a failure in the setup could have passed for the robbery.
