# N188: The history never closes a false claim whose lot leaves the vault before the Claim is buried

Component: indexer and webhooks
Status: fixed
Tests: `a_false_claim_whose_lot_goes_before_it_is_buried_is_closed`

## How it showed

An independent tester had a false Claim mined one block after its lot's migration. Quay dropped its suspicion ([N189](N189-false-claim-on-a-spent-lot.md)), and the claim stayed `unapproved` for good.

## Cause

The indexer closed a claim when Quay dropped the suspicion, and derived the Claim's txid from the lot. Quay drops it a Keelchain block after the lot's row has gone.

## Fix

The claim becomes `cancelled` in the block in which its lot goes.

## Cost

None. Entries that an index already has stay as they are. The fix of N189 has since replaced this: such a claim goes on to be `slashed`.

## Review

An independent tester ran the first case again on a devnet at 355f5e7e. The claim's timeline was `unapproved`, then `cancelled`. Its operator kept its bond, which is N189.
By reading, a slashed claim can't be turned into a cancelled one, since slashing drops the suspicion.
