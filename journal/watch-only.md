# Watch-only addresses

## The problem

Opening a deposit address took a request signed by its account. So the server that gave customers their addresses held the key that spends, and a cold account's
addresses closed with nobody to renew them. In a trial, a coin paid to one was never seen.

## Options

| who may open an account's address | |
| --- | --- |
| A key that the policy names for that | A secret on the server again, if a weak one, and the account needs coins before its first deposit. |
| **Anyone** | Opening was already free to any fresh key, so this adds no flood. An address only ever gives its account coins. |

A stranger can't choose `fast`. Two rosters with the same members share a script, and the row that was opened last gets its deposits, so a stranger's opening copies `fast` from that row.
A stranger can make a deposit of their own appear in an account's list, with their own refund key. It is a gift if it is minted, so a business goes by the refund key, and by mints.
That first seemed harmless to wallets, and [was not](bugs/N770-strangers-deposit-shown-as-own.md).

| a request opens | |
| --- | --- |
| Up to 128 addresses | A hundredth of the signatures. But pools take turns by the request, so 17 free ones would use a block's whole budget for users, and leave room for two withdrawals from each sequencer (derived, not built). |
| **One** | It costs and is shed exactly as the old opening is. |

After a change of operators, customers go on paying their old addresses. Keeping 100,000 open under each roster would fill the list of 500,000 in a few changes.
So only the newest are kept open, and Keelchain is scanned for the earlier ones that have been paid.

## Measured

`ferry wallet addresses --range 0..100000` against a default devnet, all on 12 cores of a shared machine, in the dev profile. One run each.

| | time | the command's CPU |
| --- | --- | --- |
| Deriving and opening them all | 22.5 s | 9.8 s |
| Again, when none needs renewing: deriving, and reading each row with its proof | 1.7 s | 6.5 s |
| `--refund-to`: deriving, and 100 scans of a simulated node | 0.7 s | 5.9 s |

So opening is bound by Quay, at 4,800 a second here. Reading first is what makes an hourly run cheap: a rejection must come from several nodes before it is believed, where one proof does.
A real node takes minutes for a scan, so the last row says nothing of one.
