# A fifth check of the promises, January 2027

## The baseline, at `bb0feab3`

[The outside checker](promise-check-2027-01.md), unchanged, was run once on the release's programs, before the fixes that followed it. The machine's 32 cores were shared with builds, at a load average of up to 90.

    run.py BIN WORK --seed 911 --faults mix,wipe_then_dark,reorgs,lights_out_old,indexers,operators_gone,mix

**No coin was lost, and no balance, outcome or history was wrong. One check of 87 failed.**

| | |
| --- | --- |
| Nodes | 7 sequencers, 5 operators, two indexers, a relay, two watchers and a lender, for 386 s: 4,385 blocks of Quay and 345 of Keelchain |
| Faults | 84 losses of power, 12 empty disks, 8 old ones, 1 full one, 5 kills, 3 stops, 6 cuts, 5 flapping links, 1 stepped clock, and 8 reorgs of 2 to 5 blocks |
| Work | 4,739 transfers; 701 deposits swept, 10 refunded and 37 double-spent; 184 advances; 1,149 withdrawals paid and 76 reclaimed |

| verdict | rows |
| --- | --- |
| Held | P1 to P5, P9 to P17, P21, P23 to P31, P33, P38, P39, P44, P48, P51 to P58, P61, P63 |
| **Broken** | P62: 14 of 1,096 fees were over 8,000 units from the quote just before |
| Counted, and not judged | 179 withdrawals took over 12 blocks outside the promise: 165 under a fault that suspends it, and 14 where reorgs left no block ([K17](../bugs/K17-no-block-survives.md)) |
| Not checked | The other rows |

The checker prints three of the 14. They were quoted at Keelchain heights 262 and 277, one while `operators_paying` was false and two while `following_keelchain` was. That fits
[N150](../bugs/N150-quote-far-from-fee.md), the fee's step around an outage of the operators, but they were not traced.

The record was then spoilt in 18 ways, and the checker caught them all.
