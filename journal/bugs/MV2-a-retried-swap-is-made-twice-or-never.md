# MV2: A swap out that is asked for again can be made twice, or never

Component: wallet
Status: fixed
Tests: `an_order_knows_its_lock_from_one_of_the_same_amount_and_after_its_swap_is_made`

## How it showed

An independent review read the code. Its test holds the rule by which an order knows its lock, with no real processes.

An order noted the slot in which it was about to lock. When asked again, it took the lock there for its own if that had its amount, and was still under way. Both halves were wrong for the wallet service, which runs for long and has many orders.

| the first call of `POST /v1/swaps/a` | then | the second call |
| --- | --- | --- |
| Fails, say for want of coins | Key `b` swaps the same amount, in that slot | Answers with `b`'s lock. Two keys say `swapped` for one swap, or `b` stays `locked`. |
| Is cut off after its lock has landed | The swap is made, and buried | Swaps again. |

Each swap was fair, so only a maker's fee could be lost.

## Fix

The note has the lock's salt too, which all of an order's tries in one slot share. A lock with that salt is the order's, unless it has returned. Another slot gets another salt, since one secret must never unlock two locks.

Quay forgets a lock 30 days after it has ended. A call that was cut off, and is first repeated after that, still swaps again.
