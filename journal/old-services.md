# Old services beside new ones

An independent test of the upgrade to rules 4 found four bugs, of which two paid twice: [VA1](bugs/VA1-standby-pays-old-keys-again.md), [VA2](bugs/VA2-restore-pays-an-old-failure.md), [VA3](bugs/VA3-restored-feed-skips-a-credit.md) and [VA4](bugs/VA4-old-file-is-paid-unasked.md).
Each took Quay's upgrade for the end of b1c5baa3's service, or of what it had left. But the documented order upgrades Quay first, a standby may come before its primary, and a backup lives for months.

## Stopping payouts with no key

| | |
| --- | --- |
| Tell owners to stop the old service first | The order can't be checked, and a mistake pays twice. |
| Check the old nonces before each signature | The old service may land an order just after the check. And if both copies have one pending order, one pays it by nonce and the other by key, and no check sees that. |
| The new service spends a nonce that closes the range for its account | It needs coins and a key, and a rule besides. |
| **Rules 5 reject such payouts** | Chosen. It is one test at admission. Only that service ever used those nonces. |

The check of nonces is then final, but only once Quay is under rules 5, so every command waits for that. Version 2 had thrown away the end of its range once it passed, and the migration works that out again from the payouts' rows.
That can come out too low if the last old request was refused and its payout was sent again with a key. The database then refuses though it lacks nothing, which `--forget-old-keys` ends.

It costs a test: no new bridge can land such a request any more. The bridge that b1c5baa3 stored has one that landed unheard, and covers that case.

## Old failures

A failure of version 1 left nothing on Quay. Refusing an old backup once the account has keyed payouts that it lacks was weighed, but `--id` and TypeScript use keys too, and no copy could then be restored.
So the keys are closed, for two least fees each. No payout is signed before that, since any might be the replacement of a failed one.

## The feed's numbers

Three numberings exist for a transfer of nothing: b1c5baa3 counted one if it happened to see it, 2212981f skipped it, and a rebuilt feed can't tell which its back end followed.
Leaping at each makes the new numbers differ from both, so a saved number is either right or refused. The cost is a 422 for a back end that followed 2212981f past such a transfer, and then meets a feed that was rebuilt across it.

Leaping at a fixed block, such as the first under rules 5, was a wrong guess of ours. An old service that runs past that block has numbered a few more entries, so two copies would give the first new number to different ones.

## 2212981f beside this release

Its payouts have keys, and it gives a key to a customer only if it was first to open that address, so neither can clash. On a shared file its next write fails, since the migration renames a table.

## Checking the fixes

The independent scripts for VA1 and VA3 can't set themselves up any more. Each has b1c5baa3's service go on working after Quay's upgrade. They vote for rules 4 and then start today's programs, whose Quay is under rules 5, which that service can't read. That is from reading them.
So three patches in `scripts/bugs` take the fixes out instead, and the test that each names was seen to fail: `take-a-payout-with-no-key`, `trust-an-old-check-of-nonces` and `number-on-past-a-change-of-nothing`.
