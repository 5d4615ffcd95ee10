# N223: The TypeScript client pays the anchor address, which anyone can spend from

Component: TypeScript client
Status: fixed
Tests: `no address is taken that anyone could spend from`

## How it showed

An independent review suspected it. `scriptOf` took `bcrt1pfeesnyr2tx`, so `pay` and the web wallet would have paid it on Keelchain. Quay and the command line refuse it.

## Cause

The library knows that address, unlike those of later witness versions.

## Fix

`scriptOf` refuses it.

## Cost

None.

## Review

An independent tester read the fix and found no fault. It did not run this case.
