# Where the slowest deposits waited

**`bank-run` now passes on three seeds. Far apart, a plan is signed about a third sooner. `deposit-rush` was not improved.**

Several scenarios missed their limit on the deposits' p99, and we had only guesses. So we wrote a tool that executes a run's record, and dates each stage of each Sweep plan:

```sh
cargo run --release -p audit --example deposit_stages -- out/bank-run
```

Unless it says otherwise, a figure is from release builds, old and new in turn, on a virtual machine with 32 EPYC cores that ran nothing else.

## A run on the bridge: an underpaid Sweep

We blamed the signers that die. But the slowest deposits were those of the block at which fees jump. They are planned before any sequencer has reported the jump, at 13 units a vbyte where 129 are needed.
Quay then waited two blocks for that Sweep, 3.5 to 4.2 s on two of the seeds, which put its replacement just where the signers die.

| option | why, or why not |
| --- | --- |
| Report fees between blocks | The jump comes with the block, so the plan is still first. |
| Hold plans until the reports are in | Every deposit would pay a Quay block for a rare event. |
| Drop an outbid plan while it is being signed | It would save about 2 s more (derived). But a deposit that is too small for the new rate would lose its chance of a cheap Sweep. |
| **Stop waiting for a sent Sweep once the going rate is over 1.5 times its own** | Chosen. The rate is a median, so cheats can't cause it, and the old Sweep is still minted for if it wins. |

| `bank-run`, seed | before: p99 in, out, and confirmation | with this change alone |
| --- | --- | --- |
| 8701 | **Failed**: 12, 5, 4,088 ms, and 45,309 refused | Passed: 9, 3, 1,488 ms |
| 8702 | **Failed**: 11, 3, 1,172 ms | Passed: 9, 3, 1,422 ms |
| 8703 | **Failed**: 12, 3, 1,559 ms | Passed: 9, 3, 1,220 ms |

The refusals on 8701 began with a stall at the start of the withdrawals, before fees rose. This change doesn't touch that, so it can recur. The new run on that seed had a stall of 3.5 s.

## Far apart: attestations

An operator executes a large block only once it has [an attestation](attestations.md), and it asked for that after the block came. Connecting and asking take two round trips, the next blocks queued meanwhile,
and a round waits for the slowest of 40 operators. The attester already holds a call until it has checked the block, so operators now ask four blocks ahead. What they accept is unchanged.
Not built: having distant operators check blocks themselves. They can't tell distance from a starved machine, where that would feed the overload.

`far-apart.toml` was cut to 12 blocks, with its cut from block 7 to 11. These are the medians of a plan's four rounds, in the order in which they ended.

| seed | before, ms | with this change alone |
| --- | --- | --- |
| 8711 | 1,160, 500, 520, 490 | 580, 340, 440, 500 |
| 8712 | 970, 620, 740, 1,150 | 540, 340, 320, 380 |
| 8713 | 900, 1,220, 960, 840 | 600, 380, 420, 380 |

Before the cut, a plan went from ordered to sent in 3.5 to 4.7 s, and now takes 1.9 to 3.6. **The whole of `far-apart` and `three-continents` was not run in this set.** A plan that the cut catches still loses up to 4.7 s.
Confirmation is still at its limits: the new p99s were 1,582, 1,266 and 1,211 ms, against 1,500.

## A bad week on a slow machine

`bad-week` failed on 8 cores of a busy Xeon, with a p99 of 14 blocks against 12. Its record showed 203 plans for 77 lots.

| seen | cause | change |
| --- | --- | --- |
| A killed signer often cost four plans in a row, about 0.3 s and a round of nonces each | Suspension takes four accusers, and each coordinator found out alone | A coordinator that can't reach a signer has the others call the roll at once |
| Heartbeats came too late to help | A roll call waited its whole timeout for any suspended sequencer that was cut off or catching up | It waits for those only to make up a quorum |
| Two sequencers with empty disks took 15 and 19 s over a snapshot, where others took 4 to 10. The second left four out at once, and Quay stalled for 5.9 s | Each took the offer of a peer that was itself behind. The others keep only 16 past states, so that peer had to supply it all (inferred from the heights) | The first three tries take only an offer within 8 blocks of the tip |

**The gain of these three was not measured.** All six runs of the comparison were cut off by a time limit that we had set too short.
Left as it was: a sequencer with an old disk took up to 12 s to start on that machine.

One whole run of the week on slow disks, with these changes, **failed**: Quay stalled for 26 s, promise 3 broke 537 times, and 516 deposits were refunded. It was a dev build, on 8 cores that other work shared,
at a load average near 100 and briefly short of memory. 387 requests were already open at block 5, when the first sequencer was cut off. It had no control, so it says nothing for or against the changes.

## Overload, since a light load sets no budget

We compared [the present rule](bugs/N590-a-halt-taken-for-overload.md) with the earlier one, which needed 512 requests at a door. The new build also had the three changes above.
`crashes-and-cheats.toml` was cut to 26 blocks and a drain of 4, with `--users-first`. Three clusters ran side by side, on 8 cores each.

| seed | earlier rule: crossings a block at loads 1.05 and 2.1 | present rule | cores waited for the host, s |
| --- | --- | --- | --- |
| 8721 | 708, 588 | 373, 880 | 0, 1 |
| 8722 | 903, 264 | 197, 257 | 24, **561** |
| 8723 | 187, 188 | 408, 312 | **271, 390** |

No promise broke, though nine of the twelve runs ended with a request unanswered. **This neither shows a regression nor rules one out**: in the one quiet pair, each rule won at one load. The aim of keeping 90% is still missed.

### The tests of that rule

`shedding_tests` had divided the governor's threshold by twelve, which [a review](changed-tests.md) judged looser. That knob is deleted. The other eleven doors' requests are now really in the pool, and every old bound stands.
A new test puts the whole flood at one door. The old *rates* at one door alone are a light load, which the rule lets through on purpose, so the test bounds that too: 10,400 requests, where the old rule took 1,200.

## The rush

We did nothing for `deposit-rush`. By [its CPU seconds](runs/speed-2027-01.md), a rushed block needs about all that 32 cores have, and FROST is about a third of that (both estimated).
The known ways to cut FROST [were refused](absent-operator.md#options) for their cryptography. The rush has [since been traced](deposit-rush.md).
