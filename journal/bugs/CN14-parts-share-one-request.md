# CN14: The guide's rule for debits misses most of a large withdrawal

Component: TypeScript client
Status: fixed
Tests: `every way of reading an account gives each payment once, or says what it lacks`

## How it showed

An independent test counted a debit once for each `request`, as the guide said, and got 200 coins of 600.

## Cause

The parts of a withdrawal share their request.

## Fix

The guide counts a withdrawal once for each `id`, and says what else moves the balance. The test follows it to the proven balance, though with a withdrawal of one part, and was not seen to fail. The first case only looks for the old sentence before it runs, so its passing shows nothing more.

## Cost

None.
