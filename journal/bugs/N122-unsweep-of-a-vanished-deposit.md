# N122: Nine sequencers can take a deposit that a reorg keeps out for four days, if it is mined again

Component: operator
Status: fixed
Tests: `nor_if_a_reorg_keeps_the_deposit_out_for_a_week`, `so_have_sweeps_whose_unsweeps_would_pay_otherwise`

## How it showed

A developer found it, while fixing [N121](N121-unsweep-to-a-forged-address.md). A deposit's Sweep is signed, and a reorg then removes the deposit until the Sweep is overdue. Nine sequencers meanwhile serve an operator a fork
that names their own address for it. If the same payment is later mined after all, they send the Sweep and that operator's Unsweep. No lot that was minted for was at risk.

## Cause

A Sweep's txid didn't commit to what its deposits paid. The operator can't check a deposit that Keelchain lacks, and must sign for such deposits, or [H7](H7-vanished-sweep-blocks-replacement.md) is back.

## Fix

A Sweep that can be unswept ends with an `OP_RETURN`: a hash of each deposit's amount, key and scripts. A signer derives that hash and the outputs that its signature covers from one description, so the Sweep can be mined only if the hash is true.
An Unsweep's inputs and outputs come from one description too. One that pays anybody else therefore spends a transaction that can never exist, and an operator may sign it without harm. Its lookup of the deposits is deleted.

The hash covers the scripts and not the roster's number, which a fork could give to other keys.

## Cost

Quay's rules change with no new version, since nothing is released: a bridge from before must be founded again.
43 vbytes for each Sweep of deposits, so a lone one is 154 and not 111. That is more than a Refund's 145, so a Refund must pay 7% over a waiting lone Sweep's rate to replace it.
The least deposit is swept at going rates of up to 389 units a vbyte, where it was 540. Planning takes a few more hashes a deposit. Both checkers now allow a Sweep an output that holds nothing. Three ways with no new output were weighed, and none was built:

- The spare bits of nSequence are too few. Sequencers could grind a match.
- A tweak of the lots' key is sound, but gives each Sweep its own lot script, which every spend of a lot and both checkers would have to derive.
- A deposit's own transaction proves its address, but Quay would have to keep up to a block's worth of a stranger's bytes for each.

## Review

An independent tester found no way to redirect an Unsweep, by reading what the txid and the signatures cover. With the hash left empty, both tests above fail, and so do N145's theft and N121's first.
On real processes, twice, a reorg kept two deposits out past their signed Sweep's deadline, and all were then mined. The Unsweep paid the true addresses, and each was minted once. A lender that had advanced one lost that, as [documented](../unsweep.md#under-each-row-of-the-trust-table).
A run with a lender, a reorg, a fee spike and an operator down passed both checkers. No sequencer cheated on real processes. By reading, no reader in Rust or TypeScript takes the new output for an announcement, or a lone Sweep for a Claim.

The tester found a cost that was not recorded at first. This changes Quay's rules under the same version, so a kept devnet that took a deposit under an earlier build doesn't start: a sequencer exits, saying that an invalid block was certified. One with no deposit goes on.
