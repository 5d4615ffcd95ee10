# MU2: `overtaken` and `outflow-one-away` paid late on a starved machine

Component: operator
Status: open
Tests: none

## How it shows

[An independent test](../runs/upgrade-to-rules-5.md#the-scenarios) ran them at load averages of up to 400 on 32 cores, of which the host took nearly 40%.

| scenario | seed | late | overtaken | longest wait | Quay's confirmation, p99 and longest |
| --- | ---: | ---: | ---: | ---: | --- |
| `overtaken` | 9202 | 2 | 2 | 17 blocks | 7.9 s and 11.2 s |
| `outflow-one-away` | 1 | 76 | 10 | 17 blocks | 7.7 s and 15.4 s |

Every withdrawal that Quay accepted was paid. Two other seeds of `overtaken` passed, and accepted 77% and 85% against an aim of 85%. Seed 9202 accepted 72%.

## Cause

It was not traced. A block takes 2 s in these scenarios, so one slow confirmation cost four blocks of the 12, and a Payout needs several. The share accepted fell as confirmations slowed, which fits starvation, as in [U21](U21-three-scenarios-paid-late.md). `outflow-one-away` [had passed](../quotes.md#a-deadline-only-where-the-coins-are) on this seed with a longest wait of 2.
But operators are short of coins in both, so [MY1](MY1-a-mined-part-leaves-its-coins-promised.md) would show in the same way, and a slow report widens its gap.

## What to try

With MY1 fixed, and a Quay that kept up, seed 9202 [had none late and accepted 91%](../promised-coins.md#what-holds-down-the-share-that-gets-a-deadline). Neither seed has been played again under the same crowding.
