# N600: Six sequencers and one operator could rob the vault, by a rescue and the recovery leaf

Component: founding and recovery
Status: open
Tests: `without_the_seal_one_missing_operator_freezes_no_lot`, `nor_does_an_earlier_ejection` (both expected to fail), `a_side_that_ejects_the_honest_operators_takes_no_lot_by_the_recovery_leaf`

## How it shows

An independent review found it before any release. Six sequencers fork Quay, and the honest operators make claims that one side approves. The other side ejects them for those, by its own rules, and is left with one cheat.
The cheat rotates its key, which makes every lot due, and rescues them into a roster of itself alone. A withdrawal then starts an Escape that nobody else can veto, and which that side's honest sequencers seal.
Two weeks after it, 4 sequencers and the cheat spend the escape output. In bb0feab3 robbing a lot took 9.

## Cause

A recovery leaf took two thirds of the operators that were left. A fork could already move lots to its side, and already eject: both were harmless while only a seal could spend an escape output.

## Fix

In a roster that has lost a seat to an ejection, the leaves take as many sequencers as the seal.

**The price is high.** After a bridge's first ejection, no new or migrated lot can be recovered without the seal. [Refounding](../refounding.md) inherits that limit.

| option | why not |
| --- | --- |
| Two thirds of the seats, ejected ones included | The cheat that is left admits 78 newcomers, at a bond each. |
| Allow a few ejections | Each lowers the 27, and the allowance never comes back. It is worth weighing once the leaves have a use. |
| No leaf on a lot that has substitutes | That is a third of all lots, and [N601](N601-fork-and-27-operators.md) stays. |
| Count only ejections that Keelchain doesn't prove, as the veto does | The likely cure, but a roster's row would have to hold the proof. |

## What is left open

With the seal lost, one missing operator or any earlier ejection freezes lots. The first two tests show each. No fix has been tried: either changes the scripts of new lots, and a roster's row has no place to say which scripts it has.
