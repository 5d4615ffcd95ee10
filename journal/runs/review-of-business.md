# An independent review of the wallet service, policies and the deletion of accounts

It used them as an exchange would, on a devnet of 4 sequencers and 4 operators with 1 s blocks, on a shared machine, and read the rules.

## Found

Each was reproduced, and is fixed. N823's test was seen to fail first. The others were shown by hand on the earlier programs.

| | |
| --- | --- |
| [N820](../bugs/N820-stale-rotation-brings-a-key-back.md) | A rotation that was written earlier brought a leaked hot key back, with a new limit. |
| [N821](../bugs/N821-leading-zeros-paid-twice.md) | `00101` was paid by a call, and again by a file. |
| [N822](../bugs/N822-database-ahead-pays-twice.md) | A database whose last payouts had failed paid what another had paid. A count of lost payouts was 1,048,577 for 1. |
| [N823](../bugs/N823-replaced-key-accepts-a-seat.md) | A replaced key could accept a seat for its account. |
| [N824](../bugs/N824-memo-commands-the-terminal.md) | A stranger's memo reached the terminal raw. |

## Run, and held

Under load, after those fixes: six Python threads sent 8,880 payouts, each twice, and cancelled some. Two more took 2,000 addresses and paid each. In 70 s the service was killed
52 times, a sequencer 8 times and the only indexer twice, and the hot key was replaced. An earlier run sent only 180 payouts, since its programs had no `cancel`, and found nothing either.

| promise | record |
| --- | --- |
| A key is paid once, and `failed` is never paid | 8,813 `paid` and 67 `failed`. Those paid are exactly the feed's debits, the payee's balance and 2,959 outputs on Keelchain. No final answer changed. |
| A deposit has its customer's reference, through a rotation | 2,000 of 2,000, once each, at the address that was given |
| The feed has no gaps, and adds up | 10,816 entries, to the unit. Their statement verifies. |

| before the fixes, with no kills | |
| --- | --- |
| 300 withdrawals, each cancelled at once | 27 `returned`. Keelchain has exactly the other 273. |
| A hot key past its limit, by a transfer and by a withdrawal's fee; a replaced key | Rejected |
| Keys, references and memos with slashes, quotes, JSON, formulas and a NUL | They come back as given, and nine references that look alike get nine addresses. |
| Tokens and the database | Mode 600. The paying token is in no log, output or table. |
| Four altered statements; reserves signed by the hot key and one owner twice | Refused. But `verify` can't check `is_whole`: go by the dates that it prints. |

## Only reasoned

- **Deletion.** The mark is later than every expiry that the account executed, and a row that comes back inherits it. The API, the wallet and the service all use `Request::fate`,
  and TypeScript's copy agrees. No replay or false "never executed" was found. The property test passes; no real run lasts 30 days.
- **Strangers.** Opening another's address changes neither its account nor `fast`. A queued withdrawal is in no transaction that could be mined.
- **Limits that remain.** Two databases that take the same keys in the same moment can both pay. A payout that a backup has as `pending` may have been paid since: it ends `unknown`,
  or is paid again after `--lost-payouts` if a block had refused its first request, so the reference now says to cancel it first. A forgotten address is passed over only while Quay still lists it.

## Changed tests

| test | verdict |
| --- | --- |
| `Ledger` moved out of `expiry.rs`; `else { unreachable!() }` | As strict. No assertion changed. |
| `truths.test.ts`, "payments are listed…" | As strict. The rule changed, and the same refusal is asserted where it still applies. |
| `fuzz_hooks.py` | As strict. The hook only covers the new action too. |
| `passage::the_stored_bridge_…` | Stricter |
| `payouts_are_made_once_…` sets fees aside; `killed_again_…` has `--max-fee` | As strict on payments, which are compared exactly. Needless fees would now pass. |
| `withdrawals_wait_for_room_…` | Sound as it stands. Its first version wasn't compared. |
| `pay-csv`'s tests of files, twins, a lost journal, expiry, liars and parts | As strict, but parts are now tested only in one process, and only one withdrawal is looked up on Keelchain. |
| `pay-csv`'s "killed at any step" | **Weaker**: nothing showed that a kill came before the run's end. `killed_once_a_row_has_landed_…` now pins the step that matters. |
| `pay-csv`'s "a cap can be raised" | **Weaker**: the cap now stops the file before it is recorded, so no test tried a failed row again. `a_row_that_failed_is_paid_once_…` does. |
