# N605: A stake donation that was not buried at the upgrade was lost

Component: rules
Status: fixed
Tests: `a_donation_from_before_an_upgrade_counts_until_one_pays_the_new_script`

## Cause

Quay's stake script and prices changed, and it looked only for the new ones. Operators donate by themselves, so an owner could hardly time that.

## Fix

An upgraded bridge also takes the old script at the old prices, until it has a tree of the new kind. No donation to the new script is mined before the upgrade, so all that were mined by then count.
Such a tree joins the old stock, which lots get only when there is no other. If it counted as new, its lots would be due a migration for ever.

One that waits in the mempool until after a newer donation's block is still lost.
