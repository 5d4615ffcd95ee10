# N62: Each pool that gives way looks at every deposit that is being signed

Component: rules
Status: fixed
Tests: `nor_do_pools_of_old_addresses_that_give_way`

## How it showed

In a review of the fix of [M1](M1-old-addresses-hold-the-window.md), 39 such pools beside 10,000 deposits to an old address made a block of 328 ms, on a busy machine.
That grows with both numbers, and no budget was charged for it.

## Cause

Each pool counted afresh the plans that have only old addresses.

## Fix

A block looks at each plan once. The same block took 8 ms.

## Cost

None.

## Review

An independent review read the change once, and found no fault. It ran nothing against it.

A second review read the change to `Looks`, which V2's tests share, and found them as strict. This test's floor of 10,000 makes it fail if deposits are no longer traced.
