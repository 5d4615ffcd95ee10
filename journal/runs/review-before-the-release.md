# A review before the release of rules 5

An independent review read the changes from 75e31bc7 on, and the changed scenarios since 2212981f. **It ran nothing**, so each verdict is reasoned. It missed two things that others then found: a race with the archive in a new test, and a pin that had gone stale.

## The changes

It looked for an ordinary trigger of a loss, a wrong answer, a halt, a weaker trust row or a chance failure. It found one wrong message, [NV1](../bugs/NV1-unknown-called-not-arrived.md), and no unsafe rule.

| change | what was tried | what it costs, or leaves |
| --- | --- | --- |
| Who attests | Small rosters, an absent last operator, dropped history | A lone honest operator's first draw waits up to 3 more blocks, as recorded |
| Coins kept for a deadline | False reports, a fee rise, a split, a reorg, the last block of the 2 hours | A late batch can be refused while others are in time. Its owners can still reclaim |
| A coin that is locked behind its lane | Barring an honest operator, and dropping a lock at will | A cheat can drop a lock, but only after a reorg, as recorded |
| Backfill | False pages, a race with the engine, a crash before the engine's floor moves, converted states | Nothing found |
| The short wait for witnesses | Old images with three cheats, and three sequencers that missed the block | If one member is silent, the prompt answers of operators are dropped too. Seven running peers were already enough, and followers still show their heads |
| Shared strikes | Lying counts, stale counts, a restart on a bare quorum | Three cheats can make one honest sequencer's strike everyone's. A fourth struck seat also ends all passing over. Both cost only time |
| Whom a voter asks | Cheats that claim the furthest votes | One honest peer is left, and after a leader's timeout all are asked |
| A stopping member's wait | A halted Quay, and all members at once | One that is never listed stays 7 s, where it stayed 2 |
| Checks of streamed requests, facts found once, shared frames | Stale facts, and a node that has turned light | Nothing found |
| Long rows, and pruning less often | A missing part, a snapshot, 0.3.0's files | Nothing found. No release has that table |
| A floor under an account's expiries | Whether a restarted node, whose floor differs, could answer otherwise | Nothing found |
| A stale word of rest is ignored | A leader that rests in a view that others have left | Nothing found. No rest is granted, so their timeouts run |
| The shared beat, resting and lulls | Short pauses, a silent source of blocks, production's turns | A pause on the beat can be almost nothing, so no loop may count on its length |
| Refusing a repeated command | Kills at each step, quotes, `--unsigned`, two invoices of one amount | After `cancel`, the same command is still refused as one that "has paid". It needs `--again` |
| A swap's unburied coin | A coin that covers the amount and not the fee | Its funding waits until that coin is buried |

## Files that changed since 2212981f

No file in `scenarios/` was deleted. In those that changed, no seed, rate, count of blocks or time of a fault did.

| file | change | verdict |
| --- | --- | --- |
| `.config/nextest.toml` | Each `bad_week` has 26 cores alone, where it had 8. Four tests and the cluster tests of nine modules have 4 or 8. Tests that only compute may take 30 minutes, not 10. | **Looser** in the machine. No retry is added, and no test is left out but the deleted `attacks_unsealed`. Nothing in CI now holds `bad_week` to its limits on 8 cores: that takes a run by hand |
| `scripts/follow-guide` | `doctor` and `status` have two minutes, not one try. | **Looser**: one that fails now and then on a well bridge would pass. One try on an idle machine would be as strict |
| `cheats/bribed.toml` | A comment. Its control forges seals, where they were off. | As strict. The control must still show a theft |
| `cheats/small-storm.toml` | Thieves forge seals, where none were needed. | As strict: only the Challenge stops them |
| `cheats/unguarded.toml` | The same. | As strict. It must still show a theft, which proves that the forgery works |
| `check/burst-among-thieves.toml` | The same. | As strict |
| `check/hostile-floor-and-pins.toml` | The same. | As strict |
| `check/long-turns-censors-no-watcher.toml` | The same. | As strict |
| `check/squeeze-reorgs-and-lost-disks.toml` | The same. | As strict |
| `check/starved-readers.toml` | The same. | As strict |
| `long-squeeze.toml` | The same. | As strict |
| `check/attesters-vanish-with-books-open.toml` | A comment. | As strict |
| `check/away-past-history.toml` | A comment. | As strict |
| `check/early-takes-and-reorgs.toml` | A comment. | As strict |
| `check/early-takes-far-apart.toml` | A comment. | As strict |
| `trade-offs/thin-quorum.toml` | Its comment no longer says that it fails. | As strict |
| `check/rescues-spoilt-and-reorged.toml` | Its deposits pay old addresses. | As strict: they still need rescues |
| `spoilt-rescues.toml` | The same. | As strict |
| `peak.toml` | It gains a least share of claimed coins. | Stricter |
| `deposit-rush.toml` | A comment, but its deposits now take the key path. | **Looser**, and restored: `rush-to-old-addresses` has its load and limits, with rescues |
| `operator-away.toml` | The same, and 115 vbytes a crossing, not 135. | Stricter in bytes. **Looser** about rescues, and restored: `operator-away-old-addresses` has the limits of 2212981f |

The two new files have never been played, and CI only plans them. Any other scenario that kills an operator has likewise moved to the key path, with its file unchanged.

## Tests that changed after 75e31bc7, and had no row

Those that had one have their verdicts [in that table](../changed-tests.md#chance-failures).

| test | change | verdict |
| --- | --- | --- |
| `taking_profit_pays_once_if_it_is_interrupted_and_run_again` | A third run must exit with 3. | Stricter |
| The two tests of MY1 and MY2, and `seed_1001089_…` | They are no longer expected to fail. The first two moved to `promised_coins`, and demand exact amounts and refusals. | Stricter |
| `forget-a-signed-chore.patch` | It follows `may_fund`'s new form. | The same bug |
| `pins.txt` | A new last refusal. `Liquidity` names its operators, and `BridgeEntry` caches a digest that is not encoded. | As strict. No release has those rows |
| `patience::tests`, and the helpers of `wallet::swaps` and `signers::` | They follow new signatures. | The same |
