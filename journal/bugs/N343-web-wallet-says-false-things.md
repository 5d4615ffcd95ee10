# N343: The web wallet states things that are false

Component: web app
Status: fixed
Tests: `a deposit pays the fee that was shown, and gives no wait that nobody knows`, `payments are listed, and one that can't work is refused before its review`, `the words are shown in no tab once they are encrypted, and on no page without TLS`, `after a deep reorg nothing counts down but a refund`, `a withdrawal's fee is what the balance lost`, `a deposit that Quay has forgotten is followed on Keelchain until it is refunded`

## How it showed

An independent review used it in Chromium as a new user.

| it said | when | it now says |
| --- | --- | --- |
| Nothing has moved lately | A payment had come | The payment, proven, with its sender and memo |
| `dust`, and then "may have landed after all" | An amount was under the relay limit | The least amount |
| The coins will come back to Quay | They were too few to cross | That, before the review |
| 14 seconds left | The fee was an eighth of the going rate | Fee too low, with **Speed it up** |
| 10 minutes left | A deep reorg had stopped the bridge | That it has |
| Operators are signing; is on its way | The bridge was down; it had arrived | That the bridge has stopped; what was sent |
| You have 0 coins | Change was in the mempool | What the next block brings |
| A fee without Quay's, or one that was given back | A withdrawal had ended | What the balance lost |

A second tab also went on showing the words after the first had encrypted them, and a change of speed passed review with nothing on Quay to pay for it.

## Cause

Most texts were chosen from a crossing's stage alone, or were kept from the moment of a press.

## Fix

Each comes from a fact that is read afresh, and a wait is given only if nothing known stands in its way. An outcome is worded in the past tense, so it stays true. Tabs follow the stored words.

An emptied wallet still can't turn Fast on, since Quay charges for that. It is told so before the review.
