# N591: On 8 cores, Challenges can fall far enough behind a storm of claims to miss its limit

Status: open
Tests: none that is sure to fail; `claim_storm` fails now and then

## How it shows

All three runs had seed 1, and no false claim matured in any.

| commit | cores | least slack, in blocks | open claims from block 35 to 65 |
| --- | --- | ---: | --- |
| f08b7490 | 8, beside other tests and builds | 6 or more | not kept |
| e5f2bf3e | the same | **5**, under the limit of 6 | 43,000 to 60,000 |
| e5f2bf3e | any of 32, beside other tests | 23, the most that there can be | 23,000 to 35,000 |

## Cause

Lack of CPU, as [before](../swamped-node.md#shorter-calls). The run takes about 1,700 CPU seconds, two thirds of them the operators', and the watcher's 26 show that it mostly waits, probably for the shared Keelchain node.
We first blamed the small stake. But the cheats bid 20 times normal fees and a Challenge pays 100, and the third run had all of its slack. We haven't measured whether the storm costs more CPU than it did.

## What to try

Each operator's view of Keelchain takes 8% of the storm's CPU, and its vetoer's review another 8%. The watcher could also send each block's Challenges without waiting for the last round's answers.

## Under rules 4

Three runs failed while builds or two other scenarios shared the machine, with a least slack of 4, -9 and -2. In the last two, false claims matured. Commit 936030d4 ran beside the third, and gave -5 for the same CPU, so the fixes since then are not the cause. No fix was tried.
