# U7: Deposits refunded unswept

Status: open
Tests: none for what is left. For the rest, `an_older_address_does_not_time_out_while_its_operators_serve_long_suspensions`

## How it showed

In [a check of the promises](../runs/promise-check-2027-01-k.md), 27 deposits were refunded after a sequencer's replacement, and 280 around power cuts. The machine's load was 100 to 580, and a deposit had 72 seconds in which to be planned.
A later independent test had two replacements and some 30 power cuts, and it didn't recur.

## Three causes of the same symptom, all cured

We read the planning for ways in which a deposit waits out its timeout while a quorum and an operator are up.

- The first run had a replacement, and sequencers that missed heartbeats: [LD4](LD4-old-address-needs-more-than-a-quorum.md).
- Starved signers served the oldest deposits last: [R13](R13-older-deposits-fall-behind.md).
- A suspension doubles to 256 blocks or more, and was cut short only if it stopped all plans. One that stopped only an older address's ran in full, though its member was back and asking to return.
  It now lasts an eighth of a deposit's timeout, 36 blocks, once such a deposit waits. The test was seen to fail with `TooEarly { until: 256 }`.

## Cost

A cheat that keeps a deposit waiting at an address that nobody can sweep holds that roster's suspensions to 36 blocks.

## What is left open

Neither run was replayed, so we can't say that these were their causes. A run of the same shape as the first had 7 sequencers and 3 operators, with a join, a replacement, a bare quorum, mixed faults and power cuts.
It left none of 301 deposits to its Refund. Its checker can't read keyed payments, so its verdicts on balances and history failed, and tell nothing.
