# K46: Nine sequencers and one operator can rob the vault, though the brief promises safety from one honest operator

Status: open
Tests: `quay_captured_with_one_operator_the_vault_is_robbed_past_all_the_honest_ones`, `without_the_veto_a_captured_quay_and_its_operators_rob_the_vault`, `attestations::nor_with_it_off` (all expected to fail)

## How it shows

The first reviews listed it, from the project's own documents and journal.
The trust tests show the robbery. With the veto on it fails, but one cheat can then freeze the vault.

## Cause

Keelchain takes the seal's word for who is owed.

## What to try

An independent review, which read the code and ran nothing, refuted the claim that nothing can fix this. [The argument](../signatures-alone.md) covers only designs in which any secret can be revealed whatever Quay's history is.

1. **The robbery (months).** Make a claimant commit, by hashlocks, to a proof that its Payouts are on Keelchain and that the users' own signatures gave up those balances. A challenger learns a preimage only from a false proof,
   and kills the claim with it. BitVM's garbled-circuit designs do this with signatures, hashlocks and timelocks alone. The proof must cover Quay's execution, and Keelchain must fix which history counts. The Redeem would have to go.
   It is possible, and not built.
2. **Forged requests (small).** Have every operator check every signature, as with the veto on, in place of taking [attestations](../attestations.md). It costs CPU, and saves no lot by itself.

What has no fix is that nine sequencers can stop Quay, or confirm two histories.

## Review

An independent review read the changed test, and ran nothing. It is as strict as before: the thief must still have the lot, and Quay must still raise its alarm, or the test fails with another message.
The expected message is now the last assertion's alone. The earlier one was also that of the world's own check of solvency, so a failure in the setup could have passed for the robbery.
