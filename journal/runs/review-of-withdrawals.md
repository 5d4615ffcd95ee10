# An independent review of partial Payouts, spare lanes and the budget

Everything that was run was in memory, or on one relay. No cluster was put under load.

| attack | how | verdict |
| --- | --- | --- |
| Pay twice, never, or for false credit, with parts held back, reorgs, reclaims, Voids and strides | Run: 200 random histories, of which the tests keep 40 | Held. After each step the Payout that the API and indexer go by matched Keelchain |
| The same across the upgrade, a new seal or a fork; the wallets' statuses | Read | Nothing found |
| Make a batch late with parts alone, after a reorg | Run | 0.014 coin: [N610](../bugs/N610-always-first-with-a-part.md), fixed |
| With bribes and two tiny parts | Run | [N611](../bugs/N611-tiny-parts-in-the-last-blocks.md), open |
| Use up a poor operator's small parts | Run | [N612](../bugs/N612-two-tiny-parts-first.md), open |
| Drain or block with added lanes | Read | Nothing found. Cheats can leave one honest operator all of the 7.95 coins |
| Skip a timeout or burial in a stride | Read; the fix was run | Quay skips none. The indexer did: [N613](../bugs/N613-challenges-lost-in-a-stride.md), fixed |
| Take the room with no-deadline requests | Run | [N614](../bugs/N614-no-deadline-took-all-the-room.md), fixed |
| Shed an opening | Rust run, TypeScript read | [N615](../bugs/N615-shed-opening-not-retried.md), fixed. TypeScript tries for 30 s. Both try again after paying, while they follow the deposit |
| Shut out a kind | Run | [N616](../bugs/N616-a-flood-of-false-repeats.md), fixed |
| Make an opening, reclaim or duty need a balance | Read | None does. A paid address's opening does compete with a free flood |
| Shrink the budget by false reports | Read | The median holds |
| Shrink it by stalling as leader | Run, on one pool: 5 s with no block in each 20 | **It falls to the least budget.** With 160 or 600 withdrawals a second at a door that could carry 4,000, 6% and 16% were refused. With 80, none |

[N551](../bugs/N551-a-dear-payout-after-a-reorg.md) was not played again. By reading, the simulation's `forced_fee` allows a spike only by its batch's age.
The operator and its manual also go by the users' age, the queue behind them, and a spike that has lasted. So the bound is stricter than the rule, which may be the cause.
