# A seventh check of the promises, January 2027

An independent review ran the checker of [the sixth check](promise-check-2027-01-f.md), unchanged, at `49b3e7b2`. Each run was made once. They ran side by side on 32 shared cores, at a load average of 16 to 169.

**Of 108 checks, 107 held and one broke: P62, across a known step of the fee.** No coin was lost, and no balance, outcome or history was wrong. Nothing failed from starvation.
The checks touch 39 of the 71 rows, and the five newer promises. No signature, certificate or Merkle path was checked, no member cheated, and no upgrade was played.

| run | bridge | result |
| --- | --- | --- |
| Seed 1301: `mix,lights_out_old,many_lost,reorgs` | 7 sequencers, 5 operators | P62 broke. The record was then spoilt in 25 ways, and all were caught |
| `veto_log_lost`, for [N470](../bugs/N470-lost-log-skips-the-search.md) | 4 and 2, with the veto at 2 | Held, as did its control |

Seed 1301 had 2,656 requests in 2,222 Quay blocks, six reorgs of 1 to 5 blocks, and one consent. All 568 withdrawals were paid. Of 483 deposits, 447 were minted, 34 were double-spent, and two under the least amount were refunded.

- **P62:** 2 of 520 fees were far from their quotes. One was quoted at 28,955 units at height 153, as Quay resumed, and cost 70,205 at 171. The other was quoted at 50,808 at 176, and cost 9,558 at 177.
  Both differ by 41,250, which is [N150](../bugs/N150-quote-far-from-fee.md)'s step. All 479 that landed in their quote's own block were near it.
- **One withdrawal took 31 blocks.** It was confirmed as `many_lost` halted Quay for a minute. The documents promise 12 only with a quorum, so the checker excuses it.
- No advance rose at its mint, so that rule was not exercised.

## The tests that changed after `6d241ae0`

These were read against their diffs. No Rust test or devnet test was run. The second checker's `test_promises.py` passed, and so did TypeScript's `paying`, `connections` and `fate`, the first with seed 1301's network file in place of the generated vectors.

| change | verdict | why |
| --- | --- | --- |
| `six_lost_disks_of_twelve_…` repeats shed calls | **Looser** | It does so from the start, so shedding passes before the kill and long after the backlog has gone, and none is counted. The like was undone for [N152](../bugs/N152-audit-fails-on-load-shedding.md). The failure that led to it was never traced. Excuse only refusals between the kill and the backlog's end |
| `old_crossings_come_from_an_indexer_…` allows `quay_behind` | **A little looser** | A false warning now passes there, since nothing shows that Quay was behind. Its demands of the indexer are the same |
| `a deposit whose signed Sweep waits for fees to fall…` waits for every node | Rightly replaced, a little narrower | Its reader was promised nothing newer than its floor. Its assertions are the same, but it no longer meets nodes at different heights by chance. A read before the wait too, which must not throw, would restore that |
| The wallet tests' `interrupt` | As strict | It also demands that the payment is sent. The new test holds the saved but unsent case every time, though only for a deposit of a stated amount with no `--id` |
| Two TypeScript tests lose the repeated call too | As strict | Their assertions are the same. Neither has a payment whose first answer alone is lost. A trial of that paid once |
| The risen advance, the watcher's two checks, the time for hung tests, and four lost disks under load | Stricter, as recorded | `check/four-disks-lost.toml` is played only by `scripts/independent-check` |
| The tests for N470, for fates before the upgrade, and for a Veto that can't be signed | As strict | They only add cases |

## The checker's own change to P63

**It is looser than the check that failed.** In seed 1202, eight sequencers without their originals raised no `history_lost` while the other four were down, though the guide promised it after 10 s.
The guide and the check were then narrowed, and the node was left as it was. It still raises that alarm only once a quorum less one of its peers has answered.
No block is at risk, since it isn't ready and doesn't vote, and the check still demands that it isn't ready. But the runbook and the changelog still promise the alarm with no such condition.

Beside the checker of `bb0feab3`, P63 forbids three more false alarms and bounds two others. It excuses `history_lost` only during `many_lost`, but there for every sequencer, even one with its original folder.

The runbook also says that a new bridge waits for an operator to answer, where the changelog says that block 1 needs none.
