# Repaying after the window, or at once

**Replaced by [the prompt Take](prompt-takes.md)**, which needs no other operator.

## The problem

An operator waits `take_blocks` for its lot so that a false claim can be challenged. But 6 blocks after an honest claim its
Release is buried, no Challenge can ever be mined, and everyone can see that. The rest of the wait protects nobody. At the
peak 620 coins leave in each block, so with production's 144 blocks the operators have about 95,000 coins out, most of them
waiting for nothing.

## The options

| option | blocks from payout to Take (derived) | why, or why not |
| --- | ---: | --- |
| Always wait for the window | 8 + `take_blocks` | Needs nobody's help. Kept as `early_take = false`, and as what happens whenever a signer refuses. |
| One transaction spends the lot and the receipts, with no Claim | 7 | Not built. It would save the Claim, Release and seed too, about 1,200 vbytes a claim (derived). But a signer that withheld its signature would leave lot and receipts in doubt, so Quay would need new states. And a signer would be taking Quay's word for what the receipts are worth. |
| **An early Take, signed afresh once the Release is buried** | **14** | Chosen. It gives only what the pre-signed Take would give, so Quay's state machine is unchanged, and a refusal costs only the saving. |

The first draft had two holes, both found on paper. It let the coordinator name the fee rate, so a captured Quay could have burned
a lot as fees: the fee is now fixed. And it believed Quay's row for who the claimant is, which a captured Quay could forge under a
roster of its own: each signer now verifies the covenant's stored signature on that gate's Take.

## What it saves

**It frees three fifths of the fronted coins at the tests' 36 blocks, and seven eighths at production's 144.** So it is on by default.

Each figure is from one run, on seed 1 unless it says otherwise, with 2-second blocks, on 8-core EPYC virtual machines. "Owed" is what all operators together had paid out and not yet
taken back, and its mean is over the second half of the load. These four are the scenarios unchanged, with all 64 nodes [spread](../docs/internals/hosts.md) over four machines:

    cargo run --release -- bench scenarios/peak.toml --set early_take=false --hosts hosts.toml

| at `86741b9`; all passed | `peak`, window | `peak`, early | `thin-capital`, window | `thin-capital`, early |
| --- | ---: | ---: | ---: | ---: |
| coins owed, mean | 28,971 | **10,791** | 31,203 | **11,145** |
| coins owed, most | 29,991 | 11,609 | 34,568 | 12,206 |
| blocks until repaid, p50 and p99 | 43, 97 | 13, 51 | 48, 107 | 13, 62 |
| claims, and early ones | 246, 0 | 253, 253 | 326, 0 | 344, 344 |
| vbytes a crossing | 103.4 | 103.8 | 104.1 | 104.1 |
| CPU a crossing, ms | 19.7 | 18.2 | 19.1 | 17.2 |

The rest fit one machine, because they have 4 sequencers and carry the peak's coins in a tenth as many crossings. They keep all 40 operators.
The runs at 144 have 320 blocks of load, and `--set take_blocks=144 --set escape_blocks=144`.

    cargo run --release -- bench scenarios/trade-offs/peak-coins.toml --set early_take=false

| `take_blocks` | early | owed, mean | owed, most | wait for repayment, p50 and p99 | claims, and early ones |
| ---: | --- | ---: | ---: | ---: | ---: |
| 36 | no | 31,172 | 33,543 | 43, 104 | 164, 0 |
| 36 | yes | 12,355 | 14,083 | 13, 74 | 162, 162 |
| 36, seed 2 | no | 28,020 | 29,122 | 43, 110 | 156, 0 |
| 36, seed 2 | yes | 10,491 | 12,210 | 13, 51 | 153, 153 |
| 144 | no | 94,742 | 97,486 | 151, 217 | 433, 0 |
| 144 | yes | 11,229 | 13,471 | 13, 78 | 430, 430 |

The slowest repayments are of credit that is waiting to add up to a lot, and signing sooner does little for those.

It costs next to nothing. An early Take is 169 vbytes against 195. It takes 2 joint signatures, on top of the 122 of its lot's graph.
The CPU that this adds is too little to see. The early runs used less only because they ended 30 blocks sooner, as far as we can tell.

## The least capital

`scenarios/trade-offs/least-capital.toml` has the peak's real withdrawals, and the limits on waits of `thin-capital`. We changed `operator_coins`.

| coins for each of 40 operators | passes | fails |
| --- | --- | --- |
| Window of 36 | 1,000; **900** | 800; 700 |
| Window of 144, over 260 blocks | 2,850, the only one tried | |
| Early | **500** | 450; 400 |
| Early, with one operator dead | 500, the only one tried | |
| Early, with lots of 250 | **400** | 300 |

The 900 and the first 500 passed on seed 2 as well. The coins owed fall by three fifths, but the capital needed by less than half. An operator must be able to front a lot before it can claim one, so
what is left depends on [the lot's size](lots-and-lanes.md).

**Too little was a cliff.** With 450 coins in place of 500, two fifths of the withdrawals timed out and were reclaimed, and operators had a mean of only
8,099 coins out, against 12,972. At 800 with the window, a fifth timed out. No coin was lost, and only the 2 hours were broken. The cause was that
[every operator raced for the same late batch](admission.md#the-cliff-in-capital), and it is mended.

## With one operator dead

A dead operator signed every lot of the old vault, so none of those can be taken early. Once it is benched, new lots are made without it,
and those can. As first built, operators still claimed the largest lot that they could, and so mostly old ones. Now they prefer a lot that they
signed and whose signers are all present. These are `peak-coins.toml` with an operator killed at block 0:

| | owed, mean | wait, p50 and p99 | claims, and early ones | vbytes a crossing |
| --- | ---: | ---: | ---: | ---: |
| Window | 31,045 | 43, 103 | 162, 0 | 139.1 |
| Early, the largest lot first | 27,271 | 43, 83 | 164, 56 | 139.2 |
| **Early, lots that can be taken early first** | **13,868** | **19, 74** | **200, 200** | **141.0** |

The new lots are smaller, so there are a fifth more claims. It works only while deposits bring in about as much as leaves. If far more left
than came in while an operator was dead, the new lots would run out, and everyone would wait for the window (reasoned, not run).

## What it does not give

- **Any one signer can take the saving away, for free.** Nobody is accused over an early Take, so a signer that does all else properly is never benched for
  refusing. `cargo test --release -p ferry --test cluster_repayment` has one withhold its share and one spoil it, and the window repays. Operators that
  held only 500 coins would then run out. So [the sizing guide](../docs/operating/sizing.md#coins-to-front) still sizes for the window: the saving is in coins that
  are idle and can be called on, not in coins that operators need not own.
- **Nothing with the veto on**, since a veto needs the whole window.
- **Little while fees are high.** The fee is fixed at twice the normal rate, so an early Take waits out a spike, until the operator's own Take replaces it (reasoned).

## What else the runs found

With exactly 1,000 coins each, one batch was never paid though every operator could afford it. Each held 32 coins of 31.25. A Payout has room for
eight, which make a full batch of 250 with nothing for the fee, and the wallet gathered only coins *below* an eighth of a batch. It now gathers those
below a seventh (`coins_of_which_eight_are_just_short_of_a_full_batch_and_its_fee_are_gathered`), and the same run passes.
