# N122: Nine sequencers can take a deposit that a reorg keeps out for four days, if it is mined again

Status: open
Tests: `nor_if_a_reorg_keeps_the_deposit_out_for_a_week`

## How it shows

A developer found it, while fixing [N121](N121-unsweep-to-a-forged-address.md). A deposit's Sweep is signed, and a reorg then removes the deposit until the Sweep is overdue. Nine sequencers meanwhile serve an operator a fork
that names their own address for it. If the same payment is later mined after all, they send the Sweep and that operator's Unsweep. No lot that was minted for is at risk.

## Cause

The operator can't check a deposit that Keelchain lacks, and must sign for such deposits, or [H7](H7-vanished-sweep-blocks-replacement.md) is back. That takes only a stranger and a reorg, so the Unsweep stays.

## What to try

Have a Sweep's txid commit to its deposits' addresses, by one more output. That costs 43 vbytes a Sweep, and both checkers take every output of a Sweep for a lot.
