# K24: A flood of free openings can close an address that was never paid, and its deposit is then not seen until it is opened again

Component: rules
Status: a limit
Tests: `a_flood_of_free_openings_hides_no_deposit` (expected to fail), `a_flood_of_larger_outputs_hides_no_deposit`, `free_openings_close_no_address_that_has_had_a_deposit_though_dust_keeps_none_open`

It is fixed for floods of outputs, and for addresses that have had a deposit.

## How it showed

The first reviews listed it, from the project's own documents and journal.
With room for 4 addresses, 4 free openings evict a user's, and Quay never sees its deposit. Production has room for 500,000.
And 16,384 larger outputs pushed a deposit out of the facts, after which only its Refund was left.

## Cause

The table of addresses evicted by age alone. And a search for deposits counted as done even if the facts had no room for all that it found.

## Fix

Facts that are full of sweepable deposits leave their blocks unread and their addresses unscanned, so the next facts bring the rest.

Unpaid addresses are evicted first. The 125,000 that were paid and used most recently are never evicted, so pushing one out takes as many deposits of 0.001 coin.
Dust doesn't count as a payment.

## Cost

If paid addresses fill their quarter, an unpaid one lasts 375,000 openings instead of 500,000. A deposit behind a flood of outputs still waits its turn to be read and signed.
A search looks up each sweepable output that it meets.

## Why the rest has no fix

A new user has nothing on Quay, and has paid nothing on Keelchain. Its opening differs in no way from each of a stranger's, whose keys are free.
So a bounded list must either drop some of them or refuse some, and the stranger chooses how many. Refusing is worse: a payment to an address that can't be opened can only be refunded.
Nor can Quay find the payment without the list, since a plain payment shows only a hash of the account.

What is left is to open the address again after the payment, which finds it. Only a new opening can, since openings expire, and [wallets send one](#wallets-open-it-again).

Keeping the addresses of accounts that hold coins would pass the test, whose user has some. But it helps no new user, and an account costs a stranger only one fee.
A fee or a proof of work [was weighed before](../deposit-addresses.md).

## Review

An independent tester sent 17,000 larger outputs in the block of a least deposit, on real processes. The old code never saw that deposit, and the new one minted it after 8 blocks. With two such blocks and reorgs of 2 and 3, the sampled deposits were all minted and the balances fit one mint each. The order of eviction was only read, and nothing was found.

## Wallets open it again

Both wallets now open their address again by themselves when Keelchain shows it paid and Quay lists no deposit, so neither says that nothing has arrived
(`a_waiting_deposit_opens_its_address_again_once_strangers_have_pushed_it_out`, and its like in TypeScript).

We weighed a rule that an opening which names a mined outpoint is never evicted, and built none. An opening is scanned within a Quay block or two, and evicting it takes 375,000 more, so in production the rule would never act.

What is left is a payment that comes while no wallet of the account runs. Anyone who knows the account and its refund key can open the address, with `open_address_for`. An indexer has every opening and sees Keelchain,
so it could do that.
We didn't build that: an indexer would have to derive and watch every address that was ever opened, so the same free flood would grow it without bound.

A second reader of the argument tried a list on indexers' disks, an index of scripts made when the address is shown, and a payment that names its account. The first two are the same unbounded list in another place. The last is no plain payment, and other wallets can't make it.
