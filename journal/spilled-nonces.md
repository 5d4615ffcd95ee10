# A spent nonce stays spent while a rival can land

## The problem

An account keeps at most 8,192 runs of nonces. [A full one](expiry.md) forgot runs as soon as their own requests had expired. But a *rival*, another request with the same nonce, may live 30 days longer.
So a payment and its replacement both landed ([QC1](bugs/QC1-replacement-lands-too.md)), and a thief could make an account forget the nonce that kept an old policy out ([QC7](bugs/QC7-replaced-hot-key-comes-back.md)).

## Options

A request doesn't say when it was signed. So nothing but the nonce itself tells a rival from a new request, and the state must either keep the nonce or refuse both.

| option | why not |
| --- | --- |
| Promise only that replacements with an equal expiry are safe | A weaker promise, and policy files need unequal ones |
| Never forget early | 8,192 runs a month. Each `ferry wallet send` begins a run, so a busy script would be locked out for weeks |
| Reject every expiry that a forgotten run's rival could have | That is every request for 30 days |
| A replacement names what it replaces | It changes every request's bytes, and the two may land in either order |
| **Move the run to a table of its own** | Built |

## The rule

A full account *spills* the run that expired first, one for each run that it begins. `spilled_nonces` holds it until 30 days after its expiry, and admission looks there too.
Two requests with one nonce whose expiries are within 30 days of each other so never both land, whichever is the earlier. The account's row, and the proof of a request's fate, are as they were.

Spilling half of the account at once, as forgetting did, would let some hundreds of prepared accounts write millions of rows in one block.

## Cost

- Each scattered nonce past 8,192 in a month takes two rows, about 100 bytes, for 30 days. The same fee buys an account's row for good.
- Each such nonce also scans the account's runs for the oldest.
- The rival of a spilled nonce is rejected as spent, but the two rows of its fate don't show that. It is proven *expired* at its expiry, which is true of it. So a payment may be signed anew only once all of its requests are refused or expired, and the reference says so.
