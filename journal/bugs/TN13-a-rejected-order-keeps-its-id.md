# TN13: A `send` that was rejected keeps its id

Component: wallet
Status: fixed
Tests: `an_id_that_quay_has_rejected_is_free_for_another_order`

An independent test on real processes found it. After a mistyped amount, the right one failed until some other payment was made.

**Cause.** A rejected request counted as begun.

**Fix.** Only a request with no answer does. Quay pays a key once, so a rejected one that lands after all is found there. The test was written with the fix.

The case that first showed it passes.

**Cost.** None was found.
