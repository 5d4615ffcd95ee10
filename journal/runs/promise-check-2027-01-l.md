# A twelfth check of the promises, January 2027

An independent review repeated [the eleventh check's](promise-check-2027-01-k.md) runs and experiments on `cd3b6aa4`, once each, on new seeds. The load average was 12 to 42 on 32 cores. Later commits were not checked, the fix of N900 among them.

**No coin was lost, and no balance, proof or history was wrong. One relay gave 13 wrong answers (N900), and P3's 2 hours broke under reorgs.** A pass here clears no earlier failure.

| seed | sequencers, operators | faults under load | checks held | flagged |
| --- | --- | --- | ---: | --- |
| 2101 | 7, 5 | Mixed faults, power cuts, many disks lost, reorgs, stepped clocks | 105 | P3 |
| 2102 | 4, 4 | Every node wiped, power cuts, reorgs | 103 | |
| 2103 | 7, 3 | A join, a replacement, Keelchain out of reach, reorgs | 102 | P63 |
| 2104 | 4, 3 | No operator, with 7 escape transactions | 103 | |
| 2105 | 4, 3 | Damaged and full disks, and a halt | 105 | P52, P72 |
| 2106 | 4, 4 | The veto at 2, tenfold fees, reorgs, power cuts, long pauses | 102 | P62 |
| 2107 | 4, 3 | Lagging Keelchain nodes, reorgs | 102 | |
| 2108 | 7, 4 | The upgrade from `bb0feab3`, mixed faults, power cuts | 104 | |
| 2109 | 12, 3 | None | 95 | |

## What was flagged

| row | verdict | trace |
| --- | --- | --- |
| P52, P72 | **Broken**: N900 | A relay restarted on a full disk can't open its index, so `wait_for_room` serves only the monitor's routes. Every other path got a bare 404: 7 reads of withdrawals that existed, and 6 calls about expired requests. The TypeScript client takes any 404 for "not found". By reading, an operator or sequencer that awaits its seat does the same |
| P3, the 2 hours | **Broken**: [K17](../bugs/K17-no-block-survives.md) | 15 of 845 withdrawals took over 12 blocks, across reorgs of 4, 5, 3, 2 and 1 within 26 s that left no block standing. None was lost |
| P62 | Not settled | 2 of 496 fees were 66,517 units over their quotes, though within their caps. The quoted rate stepped from 10,000 to 108,000 within 1.5 s of those quotes, and each fee is exactly the new rate's. Quote and request had the same Keelchain height. Probably the step fell between them, but we didn't find its Quay block |
| P63 | The driver's mistake | Meaning to restart the leader, it started the replaced sequencer that had held that seat. All 87 flagged answers are that node's `replaced` alarm, which was true |

The checker caught 214 of 215 spoilt records. It missed an unearned Take in 2106, as it once did in 1702. That was not traced, so that run is weak evidence for P39.

## The rows that broke before

| row | now |
| --- | --- |
| P3 | Held under its condition L in all nine runs. N841 did not recur |
| P12, P16, P26, P48 | Held in all nine. The earlier failures of P16 and P26 are still untraced |
| P32 | Held. In the experiment the first refusal came at 284 batches, and one operator paid all 16,207 in 2 blocks. N879's history was not played |
| P36 | Held in 2109: medians of 1 block for withdrawals and advances, and 7 for deposits |
| P35, P46, P90 | **Not checked again**, so their failures stand |

All 16 experiments passed, on seeds 2110 to 2117. They cover overload, lost and old disks, stale sources, a vote and halt, links, deleted accounts, snapshots, restoring, lying nodes, the wallet service, the devnet, deep reorgs and refounding.

## Not checked again

No scenario was played, so no member cheated. P6 to P8, P19, P35, P37, P40, P42, P43, P46, P59 and P90 got no verdict of their own. Every other row held, as far as the eleventh check says that these runs reach it. Of P76's shares we saw only that each kind of work was still admitted.
