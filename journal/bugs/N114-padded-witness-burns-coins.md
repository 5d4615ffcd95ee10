# N114: One lying sequencer could make `reclaim --fee-rate` give nearly all of its user's coins to miners

Component: wallet
Status: fixed
Tests: `a_false_witness_neither_raises_the_price_nor_stops_the_child`, `all_children_together_cost_no_more_than_the_limit`

## How it showed

An independent tester found it in the fix of [K12](K12-escape-needs-a-bump.md). A sequencer listed the right transaction with 1.9 MB of junk for a witness, and 10 coins became 0.49.

## Cause

The child was priced by the size of a copy of which only the txid was proven. Keelchain had the true parent, so it ignored the copy and took the child. Nothing limited the fee, or showed it.

## Fix

- A run has a limit, of 20,000 vbytes at the named rate, which the user is shown and asked about first. Each child counts against it before it is signed, whether or not Keelchain then takes it.
  Its signature covers the values that it spends, so the limit holds whatever sequencers, a relay or Keelchain's node say. Each child's fee is shown.
- A parent that is in the mempool is priced by the mempool's copy. Of other copies the smallest goes first, and the next is tried only if Keelchain finds that one invalid.
- A copy whose witnesses are larger than a seal and a signature need is dropped.

## Cost

`reclaim --fee-rate` needs `--yes` where there is no terminal, and must be run again once its limit is spent. Each run has a limit of its own.
Within it, a Keelchain node that lies can still waste fees. So can a sequencer that alone lists a transaction and times its arrival in the mempool, by about 250 vbytes an input.

## Review

An independent tester reran the case on real processes. With a sequencer's list padded, the user paid 0.008 coin, just as without the padding, and was shown the limit first. A false witness that is smaller than the true one was only read, and nothing was found.
