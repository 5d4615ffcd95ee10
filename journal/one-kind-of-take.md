# One kind of Take

## The problem

`sealed_takes = false` made a bridge whose Takes needed no seal. Since [K54](bugs/K54-unsealed-takes-outbid.md) only a devnet could have it, and its one use was to stop the seal from hiding a flaw in the Challenge.
Yet 14 production files branched on it. It had its own script, a larger stake, a rule that some Sweeps be sealed, dearer bumps and no Unsweep. So the tests that used it played a bridge that nobody could run,
the operator's 2,600 lines of attacks were compiled twice, and each new design would have had to serve it too.

## What was chosen

The setting is gone. A test that wants the Challenge to stand alone gives its thieves the sequencers' keys, with which they seal their own Takes. The bridge under test is then the one that ships.

| where | how |
| --- | --- |
| A bridge in memory | `Cast::forging_take_seals`, `World::forging_take_seals` |
| The simulation and the search | `forges_take_seals`, drawn by the same seeds that drew the setting |
| A cluster | The cheat `forge_take_seals`, which reads the sequencers' test keys |

Most of what was played both ways is now played once, with forgery. The simulation's three slices of 200 seeds are still played both ways.

**The byte stays.** A network's id and its rosters' origin are hashes over the parameters, and every bridge's have `true` there. `AlwaysSealed` writes that byte and refuses `false`.

| not chosen | why |
| --- | --- |
| Drop the field, and convert stored rows | Every genesis, every hash of an origin and both clients would need two encodings for ever, to save one byte. |
| Keep the field, and refuse `false` at the founding | The branches would stay, untested. |
| Bid for a Challenge as for a Veto, up to a tenth of the lot | The old tests would have passed unchanged. But a real operator would spend coins on a lot that the seal already guards, and [N876](bugs/N876-a-dear-challenge-with-no-rival.md) would reach real bridges. |

## What the tests lost

An operator bids at most 0.025 coin for a Challenge, and up to a tenth of the lot for a Veto. With the setting, a Challenge got the Veto's bids. So the tests of dear bids (`attacks::late`, `attacks::floor`, `attacks::bumps`, `outbid-vetoes`)
now run with the veto on, which is where that code runs in production. The simulation's side payments and `limits::outbidding` keep the Challenge as the only guard, at prices under its own ceiling.

## Wrong guesses

We expected the simulation to find thefts once the Challenge had only its small stake and its calm bids. None of the seeds in CI did. One seed that was expected to fail, 1009398, stopped failing.

`outbid-vetoes` plays `outbid-challenges` with the veto on, at the same 2,000 times the normal rate and with the same limits. We also hoped to keep the old scenario at a lower price, and it failed at both that we tried:

| fees, times normal | the cheats' pin costs, to replace | result, with forged seals |
| ---: | ---: | --- |
| 400 | 0.034 coin, which is over the ceiling | No Challenge was mined, and the thieves took 13 lots. |
| 200 | 0.017 coin, which only the last step of the climb pays | No lot was lost, but the last Challenge had 4 blocks to spare, where the limit is 6. |

We then deleted it, and a review objected that failures had driven those changes. The two results are now the limit [GI1](bugs/GI1-a-pin-beats-a-challenge.md), and the scenario is back with its first workload, at 2,000 times, with true seals:

| limit | result | kept |
| --- | ---: | --- |
| No lot is taken, no promise is broken, no honest operator loses, and no work is left unfinished | 0 of each | yes |
| At least 16 false claims are mined | 26 | yes |
| No false claim outlives its window | 26 did | no |
| Each Challenge has 6 blocks to spare | -1 | no |

The last two can't hold with the shipped settings. Replacing a pin costs about 0.17 coin at that rate, and the ceiling is 0.025. They held only because the deleted setting raised the ceiling.
`ferry bench` demands the first of them in every run without bribed miners, so the test expects that one failure and no other.

We also thought that a thief that can forge is strictly stronger, so that playing with forgery alone lost nothing. But forgery switches off the simulation's check of cheats' statements, and no false Take then meets a true seal.
