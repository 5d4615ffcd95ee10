# One row for each change of a balance

**The problem.** A list had each thing once, at the place where it began. So a reader that kept a cursor saw a deposit once, `waiting` and with no amount, and never its mint.
An independent tester's successive CSV exports summed to 0 against a balance of 99,998,075. A reclaim had the same fault, and [N132](bugs/N132-lenders-export-in-parts.md) had patched one case of it.

**The decision.** An account's oldest-first page and its CSV list *movements*: what each entry did to that balance. Whatever a block's entries don't explain
is found by comparing the balances before and after it, and is stored as an `adjustment`.

## Options

All reasoned.

| question | options | why |
| --- | --- | --- |
| Where rows come from | A new entry for each credit and debit; **worked out from the entries that there are** | New entries would triple a transfer's rows on disk, and the old history would have none. Worked out, only mints, advances and reclaims need a new term, and the migration adds those to the old entries without moving a cursor. |
| Members' coins | An entry for each kind of event; **the rest, by difference** | Eleven places in the rules change a balance. By difference, a twelfth can't break the sum. A test checks that a user never has such a rest. |
| The route | A new one; **the one that the documents already said to poll** | Programs that followed the documents are mended without a change. The cost: oldest-first no longer lists a deposit that is under way. |
| What a row shows | The thing as it was then; **as it is now, with a fixed `change`** | An export would otherwise call every withdrawal `waiting`, with no txid. |
| A running balance | Store it with each row; **none** | It needs a write for each side of each transfer. A statement can add up changes from a proven balance. |

## What we found on the way

- The comparison earned its place on the first day. A new rule returned part of a Sweep's fee at the mint by raising the deposit's `advanced`. The indexer took any change of that field for
  an advance, and would have called the mint `advanced`. It now goes by the lender, and the returned part has a row of its own.

## What is left

- Blocks that the last release indexed have [one adjustment for all](bugs/N350-old-adjustments.md).
- The first block gets an entry for every account of the genesis. That is none for a bridge from the ceremony, and was not measured for a large one.
