# N420: A payment from before the upgrade is called expired, and then lands

Component: storage and syncing
Status: fixed
Tests: `a_request_with_no_expiry_is_open_in_a_state_from_before_expiry`, and its namesake in the TypeScript client

## How it showed

An independent review halted a bridge of release bb0feab3, and had the old wallet send an account's first payment, which got no answer. The new wallet then said that it had "expired without being executed, and cost nothing", and forgot it.
The old sequencers were started again, as after an unclean halt, and the payment landed. A user who believed the wallet would have paid twice.

## Cause

An old request reads as expiry 0, which every header is past. But under the old rules it has no expiry, so a header from before the upgrade proves nothing.
Only an account with no spent nonce was misjudged, since its row is the same in both formats. Others' rows failed to decode.

## Fix

Both clients read the rules in force under the same header, and call any request open in a state under rules before 3. That also covers a node that offers such a header after the upgrade.
