# A shorter manual, read as a whole

## The problem

Seven redesigns each updated their own pages, and nobody had read the result against the merged product. docs/ had about 50,000 words, against a budget of 42,000. The operating pages gave the node's tuning in the code's own words, so an owner couldn't tell what to do from what merely happens.

## The options

| option | why not, or why |
| --- | --- |
| Move `internals/` and the scenarios' reference out of docs/ | It saves 4,000 words on paper, and no reader reads less. |
| Drop the runbook's three labels, or the tables' outer bars | `wc` counts them, but they cost a reader nothing. A test also holds the runbook to its labels. |
| Shorten every sentence | The pages were already too dense. `promises.md` showed where that ends: "Bonds outlast claimable lots", and "no read below their floor". |
| **Keep a fact only where its reader would look for it** | Chosen. |

## What went where

| cut from the manual | its home |
| --- | --- |
| The wallet service's fields, deposit states and calls | Its OpenAPI document, which is made from the handlers |
| Options of `devnet`, `ceremony`, `pay-batch` and the simulation | `--help` |
| Settings of relays and of Keelchain | The comments in `config/` |
| TypeScript's parameters | Its type declarations |
| What a signer must check | The documentation of `tx-graph`, whose callers must do it |
| Tuning that no user acts on: the signing window, strikes, retries, splits, when an operator claims | The constants that set it, and [signer availability](signer-availability.md), [splitting a batch](splitting-a-batch.md), [the claim policy](claim-policy.md) and [saving up](saving-up.md) |
| Which payments Quay doesn't count, which was on three pages | The limits |
| An operator's behaviour with the veto on, which was in six places on its page | One section |

Byte formats, upgrade steps, every trust row and all 156 promises stay. The promises and the trust page grew, since their private words were spelled out.

| part | words before | after |
| --- | ---: | ---: |
| Concepts, glossary, limits and known issues | 13,630 | 11,201 |
| Guides and internals | 10,688 | 8,514 |
| Operating | 12,423 | 10,532 |
| Reference | 13,297 | 11,068 |

## What was wrong

- The guide to integrating, and the package's README, installed `ferrybridge-client-0.1.0.tgz`, which `npm pack` no longer makes. No test follows that guide.
- Founding was said to cost 29 coins. With 48 stake outputs in place of 1,024 it is about 11 (derived: 191 batons of 0.05, and 48 outputs of 0.019).
- The README said that its last bug could lose coins within the first trust row. That was written for a bug of swaps, which had been fixed and had left the list.
- The protocol's diagram had a deposit swept by N-of-N, and its text a Take for every operator. Pair keys and few claimants had changed both.
- The limits charged 58 vbytes for any absent operator, had every node hold the whole state, and had Quay learn of operators' coins only from slow payouts. The runbook also had an absent operator make deposits dearer.
- The guide to integrating sent callers to operators, most of which are light.
- The glossary explained six spellings that are no longer in JSON or settings.

## A wrong guess

Each redesign's own page was expected to be where the errors were. Nearly all were on pages that the redesign had no reason to open, in a sentence that summarised the old design for another purpose. A search for the old mechanism's name finds none of those.

A first pass also dropped promises 36 and 48 by accident. A count of their numbers caught it, and a list of every old line that had no counterpart then brought back about twenty facts.

## Not done

No newcomer has yet read the shorter pages. The check was against the code's constants, `--help` and the commits, and not by running each statement.
