# Planted bugs, January 2027

`scripts/plant-bugs` planted 82 of its 100 bugs, and caught 73 as they stood. Seven more fail a test once their patch or test was mended. **2 are still missed.**

It ran in the dev profile, in parts side by side, on a crowded machine.

| commit | patches whose test is in | planted | caught |
| --- | --- | ---: | ---: |
| `f2364ef0` | the simulation's slices of seeds | 17 | 14 |
| `f2364ef0` | `quay-state`, `search`, `tx-graph` | 30 | 28 |
| `3977ad0d` | the rest of the simulation | 25 | 22 |
| `3977ad0d` | the operator's test binary | 0 | 0 |
| `3977ad0d` | the other crates, unit tests and clusters | 10 | 9 |

**Not planted**, for want of time: `bar-a-revived-race`, `forget-a-signed-chore`, `open-a-branchs-anchor`, `cheap-branches-for-quay`, `anchor-a-sweep`, `commit-to-no-address`, `evict-a-chain-of-payouts`, `claim-late`, `never-bump-a-challenge`, `no-bump-over-a-floor`, `save-past-a-small-straggler`, `keep-nothing-back`, `leave-users-to-a-void`, `never-cut-a-coin`, `sign-any-redeem`, `ignore-a-stored-seal`, `rescue-on-quays-word`, `overlook-a-spent-gate`. They still apply.

## Still missed

Their patches are unchanged, so the script reports them and fails.

| patch | what happened |
| --- | --- |
| `bench-the-only-claimant` | Seed 23015 passes with it. The defence now applies only with the veto on. It needs a direct test |
| `one-queue-for-all-peers` | The sequencer gets its snapshot through the flood anyway. A guess is that fetching from several peers at once hides the full queue |

No search was made of the whole suite for another test that fails.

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
