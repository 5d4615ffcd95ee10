# K56: With the veto at 1, one dishonest operator can freeze the vault

Component: operator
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

## Weighed again

Nothing was built. The first cure **is not to be shipped as it stands**, since it would weaken the veto against a captured Quay.

| a Veto's path | size at 40 operators | `take_blocks` that a storm needs, of 144 | why not |
| --- | ---: | ---: | --- |
| The shared key | 149 vbytes | 84 | This bug. |
| One leaf that lists every key | 484, as an Escape's last Veto | 175 | Cheats who fill blocks with Claims could outlast the Vetoes, and rob. The roster can grow, and the wait can't. |
| A leaf for each key | about 200 | 98 | The covenant's signature names its leaf, so a lot would need 1,600 of them for its Vetoes. |

The waits are derived, by the bound in `Params::least_take_blocks`. Neither path stops a cheat that keeps its seat, which it can, since a Veto costs nothing.

**A new shared key after each ejection, exit or rotation remains untried.** It keeps the size. One operator would deal it to the others, and each would sign no lot until it held that key on its disk. It needs a new request and a new change of roster, which clients must learn.

## Where it stands

The first cure was tried in part, and undone. A new shared key has not been tried. It was read again on 2027-01-09, and no cure was built.
