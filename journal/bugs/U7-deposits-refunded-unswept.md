# U7: Deposits refunded unswept

Component: rules
Status: open
Tests: `a_plan_outlives_one_of_its_nine_substitutes_before_its_graph_is_stored` (expected to fail), `an_older_address_does_not_time_out_while_its_operators_serve_the_longest_listing`

## How it showed

In [a check of the promises](../runs/promise-check-2027-01-k.md), 27 deposits were refunded after a sequencer's replacement, and 280 around power cuts. The machine's load was 100 to 580, and a deposit had 72 seconds in which to be planned.
A later independent test had two replacements and some 30 power cuts, and it didn't recur.
At e03e32db, [a starved run of `liars-and-lost-disks`](../runs/promise-check-2027-01-t.md) left 137 of 1,158, while Quay's median confirmation took 3.9 s. On 5 cores the same seed left none.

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

Three things have since narrowed that:

- A plan whose graphs are stored now outlives the signers that its Sweep doesn't need: [N2801](N2801-stored-plans-dropped-for-nothing.md). So only the time until then must be free of faults.
- Quay stalls less while sequencers are away: [N2800](N2800-a-split-view-waits-out-its-timeout.md).
- A signer that has lost its Keelchain node isn't waited for: [N2802](N2802-a-lost-node-passes-for-lag.md).

A graph still needs all of its signers, so a deposit is still refunded if they fail more often than one can be signed and stored. Only a covenant that any 9 of the 12 can sign would spare the substitutes, as the test asks.
That changes every lot's keys, and was not tried. The run on 4 cores was not repeated.
