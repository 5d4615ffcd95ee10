# N818: An honest Claim on the abandoned side costs its operator's bond and credit

Component: founding and recovery
Status: fixed
Tests: `a_release_on_another_side_costs_an_operator_nothing_though_a_cheat_spent_twice`

## How it shows

An independent review found it. An operator with a bond of 10 coins, and credit of 10 from before the fork, claims a lot on the side that it follows. Another fronts a double spend of 100 there. The first opens with a sixth of its 20, and the rest goes to the second.

## Cause

The kept side sees a false claim and takes the bond. It sees the Release as a forfeit, and the refounding owes both in the same rank as credit that nothing backs.

## Fix

A bond or credit that some side didn't see lost is owed in its own rank. That also covers a Merge, a Cash or a Redeem there.

We had meant to leave out a Cash, whose balance may have been spent on that side. But its operator could as well have cashed before the fork, so it gains no new way to spend twice.
A bounty that the kept side paid is not taken back, and falls on all bonds. An operator that really claimed falsely, after another side had halted, gets its bond back too: that side can't be told from one that approved the Claim.
