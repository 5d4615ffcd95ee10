# An independent review of migration by rescue, the small stake and the recovery leaves

It attacked each row of the trust table by reading, and played what it found in the world in memory, with real transactions. Each fix's test failed without the fix.
No attack was played on real processes or under load.

| who cheats | attack | verdict | how |
| --- | --- | --- | --- |
| 39 operators and 3 sequencers | Shut the honest operator out of a rescue, store a false graph, pay the fee from the vault, withhold the Sweep, take turns to refuse, use a recovery leaf | Nothing is taken or frozen | Reasoned, and existing tests |
| 4 sequencers are down | Stop a migration midway | Its lots wait for Quay | Reasoned |
| 4 or 5 and 27 operators | Claim by the recovery leaf, and again with each spare | Each is vetoed | An existing test. Reasoned for claims older than the view |
| 6 and one operator | Fork, eject the rest, rescue, escape, spend by the recovery leaf | **Robbed.** Fixed, at a price: [N600](../bugs/N600-fork-ejects-and-recovers.md) | Run |
| 6 and 27 operators | The same, with no ejection | **Robbed, and open**: [N601](../bugs/N601-fork-and-27-operators.md) | Run |
| 9, with no operator | A snapshot that gives the rescuer another id | **It signed.** Fixed: [N606](../bugs/N606-rescuer-under-another-id.md) | Run |
| | A snapshot that has a leaver sign for the fee, or a signer use a rescued lot's key path | **It signed.** Fixed: [N604](../bugs/N604-leaver-signs-for-the-fee.md) | Run as far as the signature |
| | Eject operators for approved Claims | **It passed their checks.** Fixed: [N602](../bugs/N602-ejected-for-an-approved-claim.md) | Run |
| | False graphs for the other 39, in a second migration | **Stored.** Fixed: [N603](../bugs/N603-false-graphs-after-a-rescue.md) | Run |
| | A roster with keys of their own, a covenant with no operator, a second graph, a shorter wait | Refused | Reasoned, and existing tests |
| 9 and an operator, all operators, or a deep reorg | | No new power | Reasoned |

**The small stake** guards nothing where Takes are sealed, and an upgraded bridge keeps the large one where it does. Nothing was found, by reading.

**The upgrade** lost an unburied donation: [N605](../bugs/N605-donation-at-the-upgrade.md), fixed. Its test sets the upgrade's row by hand. No other loss was found, by reading the conversion.

## Left, by reasoning

- Nine sequencers can still leave one honest operator with the only graphs. One that was down for longer than its view raises no alarm for a spend hidden meanwhile.
- They can still eject an operator on one fork for a Claim that they approved on another.
- The audit and the simulation know only the new escape output's script, so they would misread the Escape of a lot from bb0feab3.

## Changed tests

No assertion changed. Two tests had a captured Quay eject an operator by a made-up txid, which no block may now hold, so they name its unsent Claim:
`quay_captured_an_honest_operators_bond_is_taken` and `an_ejected_operators_attestation_counts_for_nothing`.
`old_lots_are_signed_away_only_once_the_new_graph_is_stored_and_valid` failed once Quay stored no false graph for a migration, so it writes the same graph into the state.
