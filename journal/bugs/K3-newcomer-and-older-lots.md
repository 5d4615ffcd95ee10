# K3: A newcomer can be repaid from an older lot only after a migration, which any of the lot's signers can refuse

Status: open
Tests: `a_newcomer_that_is_the_only_honest_operator_is_repaid_from_older_lots`

## How it shows

The first reviews listed it, from the project's own documents and journal.
If the only honest operator joined later, the older lots are frozen.

## Cause

The newcomer's key is in none of that lot's scripts.

## What to try

An independent review, which read the code and ran nothing, refuted the claim that nothing can fix this. The argument was that whatever a stranger to the lot could do with the seal, the sequencers could do alone.
But they can move a lot alone, by its Escape, if none of its signers objects.

1. **Signers that have gone: escape the lot (medium).** With the veto off, let Quay start an Escape for a lot whose migration has failed for a week, and none of whose signers has made a request in that time.
   `escape_outputs_to_sweep` already returns idle escape outputs to lots of the newest roster, which the newcomer can claim. No key gains a power, though the coins rest on the seal alone until a deposit pays for that Sweep.
   It takes `escape_blocks`, and changes `start_escapes` and `StuckLots`.
2. **One signer that refuses (medium).** A lot's Redeem path needs the seal and any one of its roster. Let that operator sign a Redeem that spends the newcomer's receipts and pays the newcomer. One willing signer is then enough.

What has no fix is a lot all of whose signers are dishonest and active. They hold its key path, and can veto its Escape.
