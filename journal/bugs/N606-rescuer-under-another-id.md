# N606: A forged snapshot could have an operator rescue lots on a plan that it had not checked

Component: operator
Status: fixed
Tests: `nor_for_one_that_gives_its_key_another_id_in_the_old_roster`

## How it shows

An independent review found it. A snapshot renumbers the operators of the old lots' roster, which changes no script, and names the honest operator's new number as the rescuer.
The operator takes the rescuer for someone else, skips its check, and signs every input that has its key. In quarantine it would so move the vault to a roster from which Quay had ejected all others.

## Cause

Only the new lots' roster was compared with the one that follows from the founders.

## Fix

The old lots' roster is compared too.
