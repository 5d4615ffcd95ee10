# VP5: A relay hides small coins, and the wallet doesn't say so

Component: TypeScript client
Status: fixed
Tests: `a_relay_hides_no_small_coin_from_a_balance_a_payment_or_a_refund`, `a_large_scan_comes_whole_in_pages_unless_a_least_amount_is_asked_for`, `a relay is asked to leave small outputs out only by a scan that wants none`, `holdings say so if the mempool couldn't be read`

## How it showed

An independent test paid a wallet 0.0009 coin 1,500 times. Its own node showed 1.35 coins, and a relay showed 0.9. Of 1,500 such timed-out deposits, `refund` took back 1,000 and said nothing of the rest.

## Cause

A relay dropped every output under 0.001 coin after a scan's first 1,000, and the reply had no sign of that. The rule was made against floods of the announcement script, before scans had pages, and it applied to every script.

## Fix

A relay leaves nothing out unless its caller asks. The cursor of a later page may name a least amount, and only the reader of announcements names one. So a scan is whole, or it fails.

| Option | Result |
| --- | --- |
| Keep the cut, and flag it in the reply | Every caller must then handle a partial list, and the coins stay unspendable behind a relay. |
| No least amount at all | 1.3 coins of dust on the announcement script would stop every refund behind a relay. With a least amount it still takes 400. |
| **The caller names the least amount** | Chosen. |

## Its kind

- TypeScript's `keelchainHoldings` gave 0 as `arriving` when the mempool couldn't be read. It now says so in `isWhole`, and the web wallet shows that.
- `ferry wallet refund` said nothing of unreadable announcements if it had refunded some other deposit. It now warns.
- The stream's `coins`, the lists of deposits and withdrawals, and `pay all` already say when they are cut.

## Cost

A wallet behind a relay now reads all of the dust that strangers send it, as a wallet with its own node does. Past 400,000 outputs on its addresses a scan fails with "too many pages".
