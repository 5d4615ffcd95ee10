# N818: An honest Claim on the abandoned side costs its operator's bond and credit

Status: open
Tests: `a_release_on_another_side_costs_an_operator_nothing_though_a_cheat_spent_twice` (expected to fail)

## How it shows

An independent review found it. An operator with a bond of 10 coins, and credit of 10 from before the fork, claims a lot on the side that it follows. Another fronts a double spend of 100 there. The first opens with a sixth of its 20, and the rest goes to the second.

## Cause

The kept side sees a false claim and takes the bond. It sees the Release as a forfeit, and the refounding owes both in the same rank as credit that nothing backs.

## What to try

Where another side's state shows that it approved the Release, give back the bond, and owe the credit as a balance. The receipts of a Cash must stay out of that, since its balance may have been spent.
