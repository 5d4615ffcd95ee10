# N601: Six sequencers and 27 operators can rob the vault, though an honest operator is running

Status: open
Tests: `nor_does_a_side_that_has_two_thirds_of_the_operators` (expected to fail)

## How it shows

An independent review found it. With the veto off, six sequencers fork Quay. One side suspends the honest operators and rescues the lots, and then escapes the new ones.
The honest operators follow the other side, which reports the lots as stolen. Their keys are in each Veto's leaf, but they lack the covenant's signatures on it.
Four weeks after the Escapes began, the cheats spend the escape outputs by the recovery leaf. In bb0feab3 six sequencers needed all 40 operators.

## Cause

The recovery leaves rely on any honest operator being able to veto. A rescue lets one side of a fork make lots whose graphs none of them has.

## What to try

- A Veto that needs no graph. Failing that, a command that loads graphs from the other side, whose honest sequencers hold them.
- No recovery leaf on the escape output until a command needs it. That restores bb0feab3's bound at once, but every lot must then migrate again to gain it.
- Not enough, by reasoning: a leaf only on lots that every operator signed. An operator gives its shares of a graph on one side, and only the other stores their sum.
  There a cheat has just left, so the same Sweep's fee and lots are all rescued without it.
