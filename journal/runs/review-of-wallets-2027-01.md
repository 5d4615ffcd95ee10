# An independent review of expiry, the wallets and history

January 2027, on devnets of real processes, on a busy machine. It began at 753a75ec. The reviewer wrote none of the code that it tried.

## What broke

| bug | what happened | verdict |
| --- | --- | --- |
| [N410](../bugs/N410-again-pays-an-id-twice.md) | An interrupted `--id`, run again with `--again`, paid twice | fixed |
| [N411](../bugs/N411-cancelled-id-called-paid.md) | An `--id` whose payment Keelchain had lost "has paid already" | fixed |
| [N412](../bugs/N412-indexer-respells-a-sender.md) | An indexer changed a proven payment's kind, and its sender's spelling | fixed |
| [N413](../bugs/N413-displaced-payment-taken-as-made.md) | The TypeScript client never reported a payment whose coin another program had spent | fixed |
| | `ferry devnet upgrade` left the index without 5 blocks for good, so every CSV was refused | fixed meanwhile by 17bbb2c2, and the same steps then passed |

All four were suspected from reading, and then shown. Random faults found none of them.

## The earlier findings

| case | now |
| --- | --- |
| No fee estimate, in the web wallet and at an operator; a fee that jumps after its review; `all` with dust; words on two lines | All five scripts pass unchanged. The two that use a browser timed out on 753a75ec, whose bundle was stale, and pass on 3c4af03d. |
| Hashed, timed and held nonces | 15,000 of 15,000 landed, signed with an expiry. A request that was held behind 2,200 others was paid. |
| Polling for a mint | One row, in JSON and in CSV, equal to the balance |
| `pay-csv` on a renamed file, or with zeros dropped | Nothing is paid again. Two `coins` columns and an empty file are refused. |
| A withdrawal to 2-of-3 P2WSH | It is spent. |
| A stuck deposit | "Its fee is too low", with no time, and `bump` named |
| A second process with an operator's key | `doctor` fails, and it doesn't start. |
| 200 customers' addresses, 100 paid | 100 minted in 7 blocks, each at its own address |
| 5,000 transfers and 5,000 withdrawals | None was paid twice when the transfers were sent again. The 10,021 rows of the export sum to the balance. |
| The pages' twelve wrong answers | Each has a test. Nine browser tests that cover them and lost answers passed in Chromium. The explorer's fees, its marks after a reorg, a timed-out withdrawal and "Owed" are tested below the browser. |

## What held

| trial | result |
| --- | --- |
| `send`, `withdraw`, `pay` and `deposit` with `--id`, and `pay-csv`, each from two programs, with 2,798 kills, halts of Quay, reorgs and fee spikes | 1,452 orders, each paid once |
| `pay`, `bump` and `cancel` with 418 kills, 38 lost mempools and 13 reorgs, and old versions sent again, after the fixes | Of 403 ids, 364 exit with 0 and were paid once, and 39 fail and were never paid |
| Quay halted past the expiry of `send`, `send all`, `withdraw` and `pay-csv` | Each was proven expired, and then paid once |
| 600 requests sent around their expiry | 17 landed and 583 expired. No answer changed, and the payee had the sum. |
| A rival for a nonce | `undetermined`, before and after the expiry |
| Wallets and journals that bb0feab3 left pending, rejected, interrupted and dropped, through an upgrade | Each was paid once |
| An indexer that forges, repeats, moves or hides a payment | Nothing false is credited, and beside an honest one nothing is missed |
| Polls by cursor through an advance, reorgs, a payment to itself and a reclaim | JSON, CSV and the two directions each sum to the balance, for the lender too |
| 59 re-saved forms of a payout file, and 22 of the words for each wallet | None is misread. Semicolons, tabs and exponents are refused with their cause. |

## What is left

- `pay-csv` goes by ids, so a new file that repeats an old id with the same address and amount is reported as paid. It says how many ids it has seen before.
- `--id` and `pay-csv` remember in files beside the wallet. A wallet that is restored from its words pays them again.
- `ferryd operator send` and `withdraw`, and `ferryd lender send`, have no `--id`.
- `history.payments` goes on with the indexers that answer. While the only honest one is down, another can have the cursor pass a payment.
- Four warnings still stand for a change of design: `bump_extra_max_units`, donations of a wrong value, members' unsigned answers, and winding down. The runbook now says that some lots also need 9 sequencers.
