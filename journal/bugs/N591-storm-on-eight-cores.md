# N591: On a busy machine, Challenges fall ever further behind a storm of claims

Component: watcher
Status: fixed
Tests: `the_oldest_challenge_is_ready_before_a_flood_of_newer_claims_is_worked_off`, and `claim_storm`

## How it showed

`claim_storm` failed now and then on its 8 cores, with a least slack of 5 or 4 blocks against its limit of 6. It failed once in CI. Beside builds it gave -9 and -2, and false claims matured.

## Cause

A watcher's round built every missing Challenge on one thread, and only then sent any, or looked at the tip again. It also woke the mirror's thread for each lot, and waited for it, some 4,000 times a round.

A longer round lets more claims in, which makes the next longer still. Held to 4 cores, rounds took 12 to 20 blocks. Early in that run the watcher's threads had run for 11 s, and waited 141 s for a core. Keelchain mostly answered within 0.1 s.

## Fix

Challenges are built oldest first, 4,000 at a time, on every core. Each step's are sent while the next is built, and the tip is read again between steps. A round's graphs are asked of the mirror's thread together.

## What was measured

`claim-storm`, unchanged, on seed 1, with builds on the machine's other cores. Every run:

| code | cores | least slack, of 23 | false claims that matured | the watcher's CPU seconds |
| --- | ---: | ---: | ---: | ---: |
| before | 4 | **-8** | 31,981 | 21.7 |
| after | 4 | 14 | 0 | 24.7 |
| after, in the whole suite | 8 | 19 | 0 | |

The unit test fails if a step takes every claim, as the round used to.

## Cost

During a flood a watcher can use every core, where it used one. It sent 116,834 Challenges in place of 85,409, so each costs no more.

## Wrong guesses

We blamed the small stake, then the shared Keelchain node, then the operators' CPU. The watcher's 26 CPU seconds seemed to show that it mostly waited for answers. The scheduler's own figures for each thread showed that it waited for a core.
We also put three failures down to load, and tried no fix. The load was only the trigger.
