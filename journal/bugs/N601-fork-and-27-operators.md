# N601: Six sequencers and 27 operators can rob the vault, though an honest operator is running

Component: rules
Status: open
Tests: `a_bridge_with_the_veto_on_can_be_refounded` (expected to fail), `nor_does_a_side_that_has_two_thirds_of_the_operators`, `recovery_takes_4_sequencers_and_every_operator_and_neither_makes_up_for_the_other`

## How it shows

An independent review found it. With the veto off, six sequencers fork Quay. One side suspends the honest operators and rescues the lots, and then escapes the new ones.
The honest operators follow the other side, which reports the lots as stolen. Their keys are in each Veto's leaf, but they lack the covenant's signatures on it.
Four weeks after the Escapes began, the cheats spend the escape outputs by the recovery leaf. In bb0feab3 six sequencers needed all 40 operators.

## Cause

The recovery leaves rely on any honest operator being able to veto. A rescue lets one side of a fork make lots whose graphs none of them has.

## Fix

The leaves on the connector and the escape output take every operator of the lot's roster. An honest one stops a robbery by not signing, and needs no graph, alarm or running node. It leaves a roster only by its own signature, or by an ejection, after which the leaves take 9 sequencers ([N600](N600-fork-ejects-and-recovers.md)).
That is bb0feab3's bound again. Stake outputs keep two thirds, since their roster may be years older than the lot's.

**The price:** a bridge that has lost its seal and an operator's key can't recover. The aim was to survive 13. One active cheat could already block a recovery, by its Vetoes.

| option | why not |
| --- | --- |
| A Veto that needs no graph | Spending any leaf takes the connector's whole script tree, which has the other side's roster, signers and block hash. The claim would have to publish them, and the vetoer to work from witnesses. It is the likely way back to two thirds. |
| A command that loads graphs from the other side | With 8 cheats one honest sequencer has them, and an owner must find it within two weeks. |
| A longer wait for two thirds | Nobody could act in it. |
| A leaf only on lots that every operator signed | An operator gives its shares of a graph on one side, and only the other stores their sum. There a cheat has just left, so the same Sweep's fee and lots are all rescued without it. |
| Two thirds only on lots whose Sweep spends no coin of the vault | It seems sound, since a fork can already take new deposits. But a lot's row must then say which it is, and every migration would lose the gain. |
| No leaf on the escape output | As safe, and no lost seal could be survived at all. |

## What is left open

A bridge with the veto on can't be refounded. The first test shows the refusal. No fix has been tried. Its lots have only their key, so the ceremony would have to run MuSig2 among all of each lot's signers.
