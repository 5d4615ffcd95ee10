# MX1: After an admission that needed retirements, the deposit keys are never made again

Component: rules
Status: fixed
Tests: `retired_seats_neither_hold_up_a_dealing_nor_undo_it_by_coming_back`

## How it showed

An independent test read the code, and then ran it on real processes, with 4 sequencers and 4 operators.

1. Kill two operators for good. A new deposit is still swept by its key path.
2. Wait for twice `escape_blocks`, run `ferryd operator retire 2 3`, and admit a newcomer.
3. Make another deposit, 20 blocks later.

That deposit was rescued, at twice the bytes, and an operator posted a new dealing every three blocks. Both ended only when a dead operator came back. No coin was at risk.

## Cause

A change of operators drops the [deposit keys](../pair-keys.md), and a new dealing needed over two thirds of all seats to acknowledge it. But seats are [retired](../retiring-a-seat.md) just when a third are gone. With 14 of 40 gone and one newcomer, 27 could acknowledge, and 28 were needed.

## Fix

A dealing needs over two thirds of the seats that are not retired. That number is stored with it, since a retired seat that came back would otherwise make an accepted dealing fail, and the next would replace a key that addresses have.

No trust row rests on the count. It only keeps a dealer from giving most operators bad copies, and a deposit whose key path has no holder is rescued.

While a third are away and not yet retired, a change of operators still leaves new addresses with no deposit keys.
