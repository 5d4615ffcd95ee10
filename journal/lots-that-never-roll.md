# Lots that never roll

## The problem

A lot's graph names the keys that sat when it was made, and only a roll gives it new ones. A roll needs every signer, so one refusal, one ejection or one
replaced stand-in ends that hope. Three faults followed, found by [the second review](security-review.md#the-second-review) and by a test that had
[passed by luck](replacing-a-sequencer.md#a-test-that-passed-by-luck).

- A key that gave up its seat could start no claim. If the only honest operator rotated, cheats could freeze every older lot.
- Operators spent their credit on small lots as it came in, so a large one could hold a leaver's bond, or a fourth replacement, for good.
- A Sweep that was signed and withheld kept its seal in use for as long as nobody took its deposit back.

## An heir's credit

| option | why, or why not |
| --- | --- |
| The old key goes on fronting | No new rule for receipts, but the float would stay under the key that its owner wants to be rid of. It would also race its heir for batches. |
| A Release spends the heir's receipts | Two nodes would have to sign each one, again at each higher fee, with a Challenge waiting. |
| The old key buys credit with coins on Quay | A Release would no longer descend from payouts, and that is what promise 4 rests on. |
| **A Merge may pay its receipt to another key of the same operator** | Chosen. One new field, and the rest is an ordinary claim. It costs a transaction and 7 blocks. |

The heir ranks its old key's lots with its own, and sends what one of them costs. The old key's Take pays the heir's wallet, so the old key needs only petty coins.
An early Take can pay nobody but the claimant, so sequencers start none for such a key. The audit and the simulation keep promise 4 for each operator, not for each key.

The heir sends more only when the old key couldn't pay for the lot with what it has and what is on its way. So a dead key ties up about one lot's worth, and claims
by an old key come one in 7 blocks at most (derived). A *stolen* key is another matter: the thief's Takes pay the thief, and the heir would go on sending. So it backs
only the keys in its `retired_keys`, and `rotate` [makes the owner say](security-review.md#47-retired-or-stolen) which kind the old one is.

## Leavers and newcomers

No design lets a newcomer claim a lot whose graph was signed before its key existed. What can be done is to keep the older claimants able. A leaver stays while it has a seed in
any lot, so its bond still answers for it, and it may now front and claim. Our operator does so only for a *straggler*, and only batches that others have left unpaid. A newcomer's
own credit needs no old lot: it buys new ones, or is cashed in on Quay.

**What remains is inherent.** If none of a lot's own claimants is honest and running, and one signer refuses its roll, only an Escape can reach it, and any operator that it names can veto that.
So the trust table's "one honest operator" must be one whose key, old or new, is in the lot.

## Saving up

A straggler is a lot that holds up a leaver or an earlier seal, and that lacks a signer, has had a roll fail, or has kept a leaver for a week. A lot whose signer was ejected but that holds nobody up
is not one, so a bridge whose members don't change claims as it did.

One pass now gives each lot a merit: a straggler that the credit pays for, a straggler to save for, a sound lot, a sound lot of an earlier key's, a crumb. The first lot of the best merit that can be taken is
chosen, and if it is one to save for, only smaller stragglers are claimed, one at a time. An operator that is short of coins doesn't save, as users come first. A straggler too small to be sound is a crumb, which cheats can't use to
crowd out real claims.

Every claimant saves at once. One saver would reach a single lot sooner, but it might be a cheat, and with many stragglers nothing is lost.

We looked for a way to free a leaver with no withdrawals at all, and kept none:

| option | why not |
| --- | --- |
| It spends its seeds, and goes | It may be the lot's last honest claimant, and Quay can't know. |
| Quay moves the lot by an Escape that operators allow | That puts it under the seal alone, which is what their veto is there to stop. |
| Operators deposit and withdraw by themselves until someone has the credit | A cheat that fronts and never claims would collect their fees without end. A leaver can do it by hand. |

## A withheld Sweep

Quay can't forget such a plan, or a Sweep mined later would make a lot that nobody can seal. But it can beat it. If a plan that Quay gave up on needs an earlier seal, its deposits are planned again although
they have timed out, and whichever spend is buried ends the old plan. The user's Refund may race it, which is as safe as any other time. Attempts are 3 blocks apart and 128 at most, since each one that is withheld stays in the state.

At first real signers refused such a deposit once it was older than their views, and it spoilt every pool that it was in. It now [waits for a newer deposit](security-review.md#53-a-deposit-that-no-signer-could-see) to share its Sweep.

Reading for this showed a wider hole that needed no cheat. The seeds set aside for a deposit counted as a use of their seal even when no plan was left, until the deposit's row was forgotten. They no longer count, and
are struck out when their seal is lost.

**Not mended:** a deposit that a reorg took for good after its Sweep was signed. There is nothing to sweep, and Quay doesn't record a payment's inputs, so it can't tell one that was double-spent from one that is being held back.
Forgetting the plan would cost the depositor its coins if both were mined after all, and minting for it would leave a lot that one cheat could freeze. We chose to keep the replacement blocked.
