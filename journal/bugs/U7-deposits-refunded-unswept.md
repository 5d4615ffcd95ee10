# U7: Deposits refunded unswept

Status: open
Tests: `a_plan_whose_graphs_are_stored_outlives_an_operator_that_its_sweep_does_not_need` (expected to fail), `an_older_address_does_not_time_out_while_its_operators_serve_long_suspensions`

## How it showed

In [a check of the promises](../runs/promise-check-2027-01-k.md), 27 deposits were refunded after a sequencer's replacement, and 280 around power cuts. The machine's load was 100 to 580, and a deposit had 72 seconds in which to be planned.
A later independent test had two replacements and some 30 power cuts, and it didn't recur.

## Three causes of the same symptom, all cured

We read the planning for ways in which a deposit waits out its timeout while a quorum and an operator are up.

- The first run had a replacement, and sequencers that missed heartbeats: [LD4](LD4-old-address-needs-more-than-a-quorum.md).
- Starved signers served the oldest deposits last, and one absent signer cost a deposit up to four plans: [R13](R13-older-deposits-fall-behind.md).
- A suspension doubles to 256 blocks or more, and was cut short only if it stopped all plans. One that stopped only an older address's ran in full, though its member was back and asking to return.
  It now lasts an eighth of a deposit's timeout, 36 blocks, once such a deposit waits. The test was seen to fail with `TooEarly { until: 256 }`.

## Cost

A cheat that keeps a deposit waiting at an address that nobody can sweep holds that roster's suspensions to 36 blocks.

## What is left open

Neither run was replayed, so we can't say that these were their causes. A run of the same shape as the first had 7 sequencers and 3 operators, with a join, a replacement, a bare quorum, mixed faults and power cuts.
It left none of 301 deposits to its Refund. Its checker can't read keyed payments, so its verdicts on balances and history failed, and tell nothing.

## The symptom, traced

`bad-week` on 4 cores of a crowded machine left 761 deposits to their Refunds, before R13's second fix. We replayed its record, plan by plan. Deposits did not wait for a plan: they had one after another, and 112 of 131 were dropped.
Accusations ended 104. The scenario has a fault about every 2.4 s, and a plan took 3 to 6 s to sign. The other 8 lapsed or lost a deposit. Once the faults ended, no plan was dropped.
With that fix, on a machine that was busier still, it left 1,741.

So a deposit is refunded if, for its whole timeout, signers fail more often than a plan can be signed. There the timeout is 96 s. In production it is two days, and a plan takes seconds.

Two things would help, and neither is built:

- A plan whose graphs are stored could outlive an operator that its rescue doesn't need, as the test asks. The coordinator's last round would have to stop waiting for such operators. By an earlier trace, that saves about a tenth of the dropped plans.
- Half of the dropped plans lost a sequencer, as a rule one of their nine substitutes. Only a covenant that any 9 of the 12 can sign would cure that, which changes every lot's keys.
