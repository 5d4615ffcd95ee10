# N2302: Replaced sequencers keep their hold on old addresses

Component: rules
Status: a limit
Tests: `replaced_sequencers_have_no_hold_on_a_deposit_to_an_address_of_their_time` (expected to fail)

## How it showed

An independent test of [the repair of shares](../share-repair.md) saw that the trust table counted a replaced sequencer only until its lots had migrated.
In our test three seats of four have changed hands and every lot has moved. The three old keys and one operator then spend a new deposit to an old address, and Quay mints nothing for that.

## Cause

An address's rescue path names its seal, and a script can't be changed once someone may pay it. So 9 of those who ever held that seal's keys or shares, with one operator of its roster, can spend what it is paid until that is swept. Lots are not affected.

## Why we see no fix

Keelchain checks only the signature. Refreshing the shares leaves the old ones good, and nobody can prove that a key was erased. Nor can Quay stop a customer from paying an old address.
A rescue path that expired would need a script that is valid only before a height, which Keelchain lacks.

Wallets give out the newest roster's address, so it takes an address that was kept through six replacements, if three sitting sequencers cheat too. The trust table now says so.

## Where it stands

No cure can exist, by the argument above, so it is in [the trust table](../../docs/concepts/assumptions.md#who-counts-when-the-members-change) and off the list of bugs.
