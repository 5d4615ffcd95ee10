# EX5: One start with `--lost-payouts` blinds a standby

Component: wallet service
Status: fixed
Tests: `a_lost_database_is_noticed_and_no_address_goes_to_a_second_customer`, `each_key_is_paid_once_or_never_and_every_final_answer_is_true`

## How it showed

In an independent test a standby was started once with that option. At the next failover it paid ten keys that the first database had paid meanwhile.

## Cause

The option jumped a million nonces ahead, and only nonces above that counted as another database's.

## Fix

[Payment keys](../payment-keys.md). The option is deleted, so the first case was rerun with it left out of its set-up.

The first of its tests fails without the fix, though only because the second database refuses to start. The case that first showed it passes.

Rerun on the programs of `f72f98c4`, from a copy without that option: the standby answered `paid` for the ten keys, and paid none again. A second reader found that the copy changes only the set-up.
