# K56: With the veto at 1, one dishonest operator can freeze the vault

Status: open
Tests: `veto_on_one_cheat_freezes_the_vault`

## How it shows

The first reviews listed it, from the project's own documents and journal.
A trust test shows it, even after that operator's ejection.

## Cause

Keelchain can't tell an honest Veto from a dishonest one.

## What to try

An independent review, which read the code and ran nothing, refuted the claim that nothing can fix this.

1. **An ejected operator's Veto of later lots (medium).** At k = 1 all operators share `veto_key`, and no change of roster replaces it. So one that was ejected can veto claims on lots made long after it left (reasoned).
   List each operator's own key in the Veto's path, as for larger k, or give each a leaf. It then freezes only lots that it signed. A Veto also names its author, so Quay can take the bond of one that vetoes an approved claim.
   It makes a Veto larger, and deletes the shared key from the ceremony and the configuration.
   A first try changed only the script and the in-memory operators, and 50 of the operator's tests gave the same results. It was undone: the ceremony, the roster's format and the clients were not done, and no test showed an ejected operator's Veto refused.
   By reading, it has two costs to weigh: at 40 operators a Veto grows from 149 vbytes to about 500, against a Claim of 154; and an operator that rotates its key can no longer veto on the lots that its old key signed.
2. **The lots that it signed (months).** Only the proof system of [K46](K46-nine-and-an-operator.md), in which a true claim can't be vetoed.
