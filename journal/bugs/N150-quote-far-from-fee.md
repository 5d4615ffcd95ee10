# N150: Around an outage of the operators, a withdrawal's fee can be far from its quote

Component: API and Rust client
Status: not a bug
Tests: `around_an_outage_each_quote_is_the_fee_of_its_own_block_and_a_cap_holds_across_a_step`

## How it showed

[The check of the promises](../runs/promise-check-2027-01-b.md#again-after-the-fixes) found it, in seeds 403 and 405: 11 of 1,652 fees were over 8,000 units from the quote that came just before. A request's `fee_max` still bounds what it pays.

## Cause

Since the fix of [H11](H11-lone-small-escape.md) the fee steps up by about 41,000 units once no Payout has been buried for 12 blocks, and down when one is. The check compares a fee with a quote from an earlier block, and P62 promises the fee of the quote's own moment.

It was traced in a new run of the same checker, with 4 sequencers, 4 operators and `--seed 403 --rates 1,6,2 --faults operators_gone*3`, on a starved machine. 23 of 1,346 fees were far from their quotes.
The fees that were charged stepped at Keelchain heights 139, 159, 174, 193 and 209. Every quote was on the right side of those steps for its own `keelchain_height`. Each of the 23 was from before a step, and its request landed after it.
The records of the first two runs were not kept.

The test walks through an outage block by block. Each quote is the fee to the unit, and a wallet's usual cap on the quote from before the step up keeps the request out.

## Fix

None is needed. The guide now tells of the step. A fee that rose by degrees would pass a wallet's cap in several blocks instead of one, and would charge for outages that end within the 2 hours.

## Cost

As H11 says, the higher fee lasts until a Payout is buried. That is 5 blocks after `operators_paying` is true again.

## Review

An independent tester read this against the words of P62, and found that "not a bug" holds.
