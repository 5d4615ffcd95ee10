# Scenarios of `scenarios/check` under rules 4

28 of the 79 were played, each on its own seed and judged by both checkers. Three ran at once on 8 cores, at times beside a compiler. None broke promise 1, 2, 4 or 5.

| commit | passed |
| --- | --- |
| 71af2dfb | `bad-nodes`, `batons-drained`, `carried-payouts`, `dear-fees`, `early-takes-far-apart`, `fast-blocks`, `far-apart`, `handovers-and-crashes`, `keelchain-far-and-gone`, `json-under-faults`, `left-out`, `lenders-in-the-dark`, `last-watcher`, `lone-operator`, `operators-change-among-thieves`, `operators-change-in-a-storm`, `operators-change-with-veto`, `operators-take-turns`, `overload`, `pins-and-reorgs` |
| 774a2cf1 | `veto-one-halt`, `veto-two`, `replaced-with-veto`, `rolls-and-false-claims`, `replaced-in-the-dark` |

| failed | how | cause |
| --- | --- | --- |
| `away-past-history` | 42 withdrawals were a block late | [N895](../bugs/N895-replaying-a-flood.md) |
| `bank-run` | Quay never resumed once its four sequencers had restarted with every operator dead | [TD1](../bugs/TD1-operators-stopped-first.md). Its owners now consent, and it then passed |
| `attesters-vanish-with-books-open`, at 71af2dfb | The second checker objected | [N2602](../bugs/N2602-second-checker-and-returned-fees.md), its own mistake |
| The same, at 774a2cf1 | The audit found operators' fees under the wrong item | [N2401](../bugs/N2401-branch-bumps-in-the-books.md) had changed the books and not the audit. That record passes now |

## Excused withdrawals

| scenario | excused | its limit |
| --- | ---: | ---: |
| `batons-drained` | 546 | 1700 |
| `json-under-faults` | 491 | 700 |
| `keelchain-far-and-gone` | 0 | 450 |
| `last-watcher` | 40 | 1250 |
| `lenders-in-the-dark` | 779 | 1900 |
| `lone-operator` | 212 | 700 |
| `replaced-in-the-dark` | 1508 | 1900 |
| `veto-one-halt` | 7 | 650 |

Each is one run, which is too few to set a limit by. No limit was changed.
