# N29: An operator keeps about 0.2 coin for fees, and a fiftieth of a large wallet for bumps, so it leaves unpaid a withdrawal that is that near to all that it holds

Component: operator
Status: fixed
Tests: `so_does_one_that_holds_a_tenth_of_a_coin_more`, `an_operator_that_holds_more_than_a_withdrawal_pays_it`, `and_can_still_claim_a_lot_for_it`

## How it showed

A developer found it while fixing K75. The simulation's books stopped excusing thin wallets (K75). In seed 174 the only honest operator held 2.12 coins for 12 calm blocks, and made no offer for a batch of 1.85.

## Cause

Only 1.58 of those were float. The rest was its fee reserve, which pays for Releases and for bumping Challenges, and never funds a Payout. The books count the whole wallet, as a user would.

Fronting all of the reserve would leave the operator unable to claim what it had fronted.

A smaller reserve would pass this test, and fail one with a smaller margin. The reserve can't go to nothing: the Payout needs a fee, and so does the Release that repays it.
Nor can a fee-reserve coin fund a Payout as it is, since a stranger may hold a signed Bump that spends it, and get the operator barred (as in [O6](O6-kept-child.md)).
So for any operator there is a withdrawal just under its balance that it can't safely pay.

## The first fix

An independent review refuted the claim that nothing can fix this: some margin is needed, but not half a coin.

When a batch is 4 blocks old and only the fee reserve is lacking, the operator joins all but two of those coins into one of float (`last_resort.rs`). No kept Bump can spend that.
It doesn't refill the reserve while the batch needs the coins. It does this only with sealed Takes and the veto off, where no lot hangs on a bump.

## What that cost

The operator has only two coins for fees until it is repaid. A withdrawal of just the right amount can bring that about, and costs it one payment's fee.

## What that left

The two coins, and what the Payout may need for its fee and its baton: about 0.2 coin in all. A wallet of over 100 coins also has a bump reserve, of up to a fiftieth, which is never fronted.

## Changed tests

Seed 174 was played with no check of late payouts. It is now checked, with the fee reserve left out of the wallet. Every other seed still counts the whole wallet.
The direct test replaces the one that expected that seed to fail, since seeds shift.

## Review

An independent review read the changed check, and ran nothing. It leaves out coins of 0.1 or less, which is the operator's own rule for its fee reserve.
That is stricter than at 776e2693, where a scenario with thin wallets had no check of late payouts. In one with ample wallets it excuses no founder that stays.
It goes by the seed's number, so the shifting and replacing scenarios of seed 174 get it too.

An independent tester ran this on real processes, with one operator and a withdrawal 0.3 coin under its float and fee reserve. It was paid in 6 blocks, where the old code left it unpaid. At 10 times normal fees the two coins that were kept paid for three claims, and the Takes refilled the reserve. At 100 times they paid for one, as a full reserve did; that run ended before its Take was due.

## Fix

The margin had three needless parts. It allowed 0.05 coin for the baton, though a Payout to users puts back 1,000 units at most. It kept two coins for fees, though one is enough now that a Redeem pays
its own. And it never fronted the bump reserve, though no lot hangs on a bump where this applies.

An operator now keeps one coin of 0.05, and 0.036 for the Payout's fee at the top of its ladder, whatever its wallet holds. The simulation now counts the whole wallet in seed 174 too, with default settings.
With the veto on or Takes unsealed the reserves stay, since a lot can hang on them.
