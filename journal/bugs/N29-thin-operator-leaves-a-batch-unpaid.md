# N29: An operator doesn't front its fee reserve, so it leaves unpaid a withdrawal that is within half a coin of all that it holds

Status: open
Tests: `an_operator_that_holds_more_than_a_withdrawal_pays_it` (expected to fail)

## How it showed

A developer found it while fixing K75. The simulation's books stopped excusing thin wallets (K75). In seed 174 the only honest operator held 2.12 coins for 12 calm blocks, and made no offer for a batch of 1.85.

## Cause

Only 1.58 of those were float. The rest was its fee reserve, which pays for Releases and for bumping Challenges, and never funds a Payout. The books count the whole wallet, as a user would.

Fronting the reserve would leave the operator unable to claim what it had fronted, or to bump a Challenge. Coins come before time, so that was not tried.

A smaller reserve would pass this test, and fail one with a smaller margin. The reserve can't go to nothing: the Payout needs a fee, and so does the Release that repays it.
Nor can a fee-reserve coin fund a Payout as it is, since a stranger may hold a signed Bump that spends it, and get the operator barred (as in [O6](O6-kept-child.md)).
So for any operator there is a withdrawal just under its balance that it can't safely pay.

## What to try

An independent review, which read the code and ran nothing, refuted the claim that nothing can fix this. Some margin is needed, but it is two miners' fees, and not half a coin.

- **Front the reserve as a last resort (small to medium).** When a batch has waited and only the reserve is lacking, have Quay set those coins aside, and join all but one into a single coin of float.
  Once that is mined, no kept Bump can spend it. It costs two or three of the 12 blocks. `coin_maintenance.rs` and `funds.rs` would change, and must not refill the reserve from that coin while the batch waits.
- The coin that is kept pays for the Release, and the Take refills the reserve.
- Do it only with sealed Takes and the veto off, where no lot hangs on a bump, and only while none of the operator's own Claims is open.

An operator that holds less than the withdrawal and those fees doesn't have the coins, and nothing can fix that.

## Changed tests

Seed 174 was played with no check of late payouts. It is now checked, with the fee reserve left out of the wallet. Every other seed still counts the whole wallet.
The direct test replaces the one that expected that seed to fail, since seeds shift.

## Review

An independent review read the changed check, and ran nothing. It leaves out coins of 0.1 or less, which is the operator's own rule for its fee reserve.
That is stricter than at 776e2693, where a scenario with thin wallets had no check of late payouts. In one with ample wallets it excuses no founder that stays.
It goes by the seed's number, so the shifting and replacing scenarios of seed 174 get it too.

An independent tester only read this. Its code and its test are unchanged, and it is still open.
