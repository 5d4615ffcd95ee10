# GI1: In a fee spike a pin beats a Challenge, and only the seal saves the lot

Component: Operator
Status: a limit
Tests: `no_lot_is_taken_while_pins_outbid_the_challenges` in `bin/ferry/tests/bench.rs`

An operator bids at most 0.025 coin for a Challenge. A cheat can pin the Challenge with a child of 1,000 vbytes, and in a spike that child costs more than the ceiling to replace. The false claim then outlives its window.
Its Take still needs the sequencers' seal, so the vault loses nothing while the seal holds.

These are runs of `crates/roles/operator/scenarios/outbid-challenges.toml`. For those with forged seals, add `forge_take_seals` to its cheats and change `times`. No test plays them.

| fees, times normal | seals | replacing the pin costs | result |
| ---: | --- | ---: | --- |
| 200 | forged | 0.017 coin | No lot was lost, but the last Challenge had 4 blocks to spare, against a limit of 6. Only the last step of the climb pays that much. |
| 400 | forged | 0.034 coin | No Challenge was mined, and the thieves took 13 lots. |
| 2,000 | true | about 0.17 coin | All 26 false claims outlived their window. No lot was taken. |

**The ceiling is not new.** At 2212981f, `decide/late.rs` counted a Challenge's lot as at risk only with `sealed_takes = false`, which no real bridge could have, and the operator's manual gave 0.025 coin. The scenario passed there because it turned the seal off, which raised the ceiling.

Bidding for a Challenge as for a Veto [was weighed](../one-kind-of-take.md#what-was-chosen): operators would spend coins on lots that the seal already guards. With the veto on, a Veto does get those bids, and `outbid-vetoes` holds every limit at 2,000 times.
