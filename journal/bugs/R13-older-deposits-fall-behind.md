# R13: After signers are starved, older deposits are minted later than newer ones

Status: open
Tests: `a_deposit_whose_plan_lapses_keeps_its_place_ahead_of_newer_ones` (expected to fail)

## How it shows

An independent review ran `bad-week` on a machine that was loaded five times over. The deposits of one block went through ten plans, and took 32 blocks. Those of the next six were minted nine blocks before them.

## Cause

That run was not traced, but the test shows one way. The oldest plan lapses first, and a lapse narrows the signing window to the plans that remain. So its deposits get no plan until a newer one is done.
Signers then take plans by number, so the next one is served last.

## Not fixed

Letting older deposits past the window was weighed, and not built. Their plan would still be last in every signer's queue, with its deadline running, so it could lapse where it now waits.
The order would have to change in the signers' workers and the coordinators' patience too, and that needs runs at full size.
