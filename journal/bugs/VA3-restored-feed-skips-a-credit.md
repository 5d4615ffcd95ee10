# VA3: A restored feed reuses numbers, and a credit is skipped

Component: Wallet service
Status: fixed
Tests: `a_rebuilt_feed_has_no_number_that_b1c5baa3_may_have_given_to_another_entry`, `the_numbers_leap_though_a_change_of_nothing_is_the_last_that_the_feed_has_seen`

## How it showed

In an independent test, b1c5baa3's service numbered a transfer of nothing after Quay's upgrade to rules 4. A backup that was restored later left it out, so every later number was one lower, and the back end missed a payment of 4 coins.

## Cause

The numbers leapt only at such transfers from before rules 4, as if the old service had stopped then.

## Fix

They leap at every change of nothing that an indexer lists, whatever its height. A number from a feed that counted differently then gets 422. Under rules 5 no transfer of nothing is listed for its payee, so strangers can cause no more leaps.

A leap was also forgotten if no entry followed it before the feed had caught up, since the feed went on from its last entry. The database now keeps it.
