# CN7: A TypeScript payer that is killed as it forgets a payment pays twice

Component: TypeScript client
Status: fixed
Tests: `a confirmed payment stays stored until the code that awaited it has run`, `programs that share no storage pay a key once, and are all told of that payment`

## How it showed

An independent test killed a program at random. It had a storage, called `resume()` at each start, and noted each invoice as soon as `send` returned. Two invoices were paid twice in 54 kills.

## Cause

The wallet erased a confirmed request, and flushed that, before its caller heard. After a kill in between, nothing showed that it had ever been signed.

## Fix

`send` and `withdraw` take a key that Quay records: see [the design](../typescript-keys.md). For callers that give none, the request is erased only after the code that awaited it has run.
The first test was seen to fail. The first case, which uses no keys, passes, with one line removed that deleted the old lock's folder.

## Cost

Without a key, `resume()` can give an outcome that the killed program had already noted. A caller with no key that awaits something else before it notes the payment still has a window.

Rerun on the programs of `f72f98c4` and a crowded machine, that copy passed with no invoice paid at all, since each program was killed before its first payment. It now waits for one before it times the kill, and fails if few were paid. Of 1,270 invoices, in 104 kills, none was paid twice. A second reader found that the copy changes only the set-up.
