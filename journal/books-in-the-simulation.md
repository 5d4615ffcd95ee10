# Operators' and lenders' books in the simulation

## The problem

The books had tests of single cases, and the audit checks their totals. Nothing checked each line after a run of reorgs, cheats and changes of members.

## The check

At the end of every seed, the simulation works out each line for itself, from all of Keelchain's transactions and all of Quay's events. It reads none of Quay's tallies, and shares no code with the statements.
It then asks the product for every operator's and lender's statement, cheats included, and every line must be equal. The keys of one seat are added up, since they pass coins and credit on.

An operator reads its books from a Keelchain node. We could have put a trait between the two. Serving the finished chain on loopback needs no change to the product, and tests its follower too.

## What it found

[N2401](bugs/N2401-branch-bumps-in-the-books.md), at once. It checks no dated entry or CSV, no statement in mid-run, and nothing that an owner does by hand.

Where Takes need no seal, which no real bridge allows, cheats' books are left out. One that forfeits its receipts and takes the lot all the same shows that credit as lost, and the lot as moved in on Quay.
