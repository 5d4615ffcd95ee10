# N353: The explorer, the overview and the console show old or partial figures as the present

Component: indexer and webhooks
Status: fixed
Tests: `a_crossing_that_has_waited_too_long_says_so`, `an_operator_is_still_owed_a_lot_that_is_released_and_not_yet_taken`, and the web app's `explorer.test.ts` and `console.test.ts`

## How it showed

An independent tester used the pages in Chromium while nodes were stopped.

| it showed | cause | fix |
| --- | --- | --- |
| "Confirming", 200 blocks after a deposit timed out | No entry marks a timeout, since no row changes | The API adds `timeout` from Quay's state |
| Old states as current, with Quay down | The page never looked at Keelchain | It compares the two, and dates each open state by its block |
| "Keeps looking" for half a txid, and "Nothing is recorded" for a mined Challenge | One sentence for every absence | It goes by the text's form, and asks Keelchain |
| A reclaimed withdrawal's fee, and no Quay fee | It showed the row's `fee` | It shows what the account lost |
| Crossings unmarked on the page of a block that a reorg took | Terms are never removed | An item that no longer names the page is marked |
| "Fully backed" in green, with no operator | Backing was the only verdict | A notice says what stands still |
| 50.03 owed on one page, and 80.03 on another | The overview left out lots that were released and not taken | Both use `State::owed_to`. The console also counts blocks that aren't buried, and the overview says so |
| No warning on a console whose node or Quay was paused | No timeout, and alarms weren't shown | It warns after 5 s of silence, and shows the node's alarms |
| `true.csv`; the wrong page after a trailing `/` or `%3A` | A boolean attribute; a strict pattern that fell back to the front page | A name; a link that names no page says so |

## What is left

A deposit is dated when Quay saw it, which the page now says, and not by its Keelchain block.
