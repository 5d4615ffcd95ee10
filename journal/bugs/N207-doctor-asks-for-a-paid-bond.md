# N207: While no sequencer is ready, `doctor` tells a bonded operator to pay its bond

Component: operating and upgrading
Status: fixed
Tests: `only_quay_can_show_that_a_bond_is_to_be_paid`

## How it showed

An independent tester found it, with [N107](N107-no-founder-is-up.md).

## Cause

When it can't read Quay, `doctor` goes by the genesis, in which no bond is paid. It gave what it read there as the present.

## Fix

It says that Quay can't be read and what the bond was at the genesis, and asks to be run again. A newcomer is likewise told that its key is no founder's, and no longer that it has no seat.

## Cost

Both checks still fail then, since nothing shows that they pass. A founder learns the amount and the account from `doctor` only once Quay runs.

## Review

An independent tester ran `doctor` for a bonded operator with every sequencer down. It said that Quay can't be read, and asked for no bond.
