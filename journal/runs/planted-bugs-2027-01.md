# Planted bugs, January 2027

`scripts/plant-bugs` planted 82 of its 100 bugs, and caught 73 as they stood. The other nine fail a test once their patch or test was mended.
The last 18 were [planted later](#planted-later): 16 were caught, and two once they named the right test.

It ran in the dev profile, in parts side by side, on a crowded machine.

| commit | patches whose test is in | planted | caught |
| --- | --- | ---: | ---: |
| `f2364ef0` | the simulation's slices of seeds | 17 | 14 |
| `f2364ef0` | `quay-state`, `search`, `tx-graph` | 30 | 28 |
| `3977ad0d` | the rest of the simulation | 25 | 22 |
| `3977ad0d` | the operator's test binary | 0 | 0 |
| `3977ad0d` | the other crates, unit tests and clusters | 10 | 9 |

## Mended

| patch | what happened | change | planted again |
| --- | --- | --- | --- |
| `ask-one-coordinator` | Its test passed: with the veto off, a rescue moves the lots anyway | The test runs with the veto on too | By hand: caught |
| `harbour-pays-any-fee` | Its test failed in a helper, before the assertion | It removes the floor's checks, in place of shrinking the floor | By hand: caught |
| `slash-a-released-claim` | Execution checks an ejection too, and refused the block | It removes both checks | By hand: caught |
| `wait-for-every-seed` | Its simulated attack passed | It names a test of bursts in `quay-state` | By hand, together with the next and `bench-the-only-claimant`: caught |
| `attack-7-cycled-payout` | Its simulated attack passed, so that no longer shows that the bar is needed | It names the test of the bar in `quay-state` | As above |
| `settle-only-the-end-of-a-stride-in-the-simulation` | It broke promise 3, where the patch expected a stuck deposit | The expected text | No |
| `plan-without-an-escape` | A simulated signer met a lot with no claimant, and no seed reached the check for Escapes | The expected text | No |
| `bench-the-only-claimant` | Seed 23015 passed: the defence now applies only with the veto on | A direct test in `quay-state`. Its first draft passed too, since with a veto of one, another rule cuts the suspension short | By hand: caught |
| `one-queue-for-all-peers` | The sequencer got its snapshot through the flood anyway | A direct test of three engines over loopback | By hand: caught |

## Planted later

These were planted by hand at `3bda8cf7`, in the release profile, and judged as the script judges. The script itself was not run again.

| patches | caught |
| --- | --- |
| `bar-a-revived-race`, `forget-a-signed-chore`, `evict-a-chain-of-payouts`, `claim-late`, `save-past-a-small-straggler`, `keep-nothing-back`, `leave-users-to-a-void`, `never-cut-a-coin`, `sign-any-redeem`, `ignore-a-stored-seal`, `rescue-on-quays-word`, `overlook-a-spent-gate` | Yes, one at a time |
| `open-a-branchs-anchor` with `commit-to-no-address`, and `cheap-branches-for-quay` with `anchor-a-sweep` | Yes, in those pairs |
| `no-bump-over-a-floor` | Not at first. It named the copy of its test that has sealed Takes, where nothing can be stolen. The unsealed copy fails, and the script can now name that |
| `never-bump-a-challenge` | Not at first. Nine other tests fail, and it now names one |
| `rest-after-a-bribe`, `migrate-by-the-proposer`, which are new | Yes |

`a_bump_saves_a_lot_of_11_coins` and `a_bump_saves_a_lot_of_89_coins` pass with no Bump even when Takes are unsealed, so they no longer show what their names say. They are unchanged.
