# A new reader

A reader new to the code, who knows Bitcoin, explained the design from the README alone, and then changed a rule by following the documents.

## How a false claim dies, from the README alone

> A Claim is presumed false. It makes two connectors. A true claim spends the first in a Release, which 9 sequencers sign after seeing
> payout receipts, and that invalidates the Challenge. A false claim gets no Release, so after 36 blocks anyone broadcasts the Challenge,
> which spends the second connector that the Take needs. I assume the receipts hold the lot's value, the seal is one threshold signature,
> and the Challenge takes the bond.

The mechanism was right, and four details were wrong. The README now says each.

| the reader thought | in fact |
| --- | --- |
| The Release spends the first connector | The README said so, but it is the Claim's second output, as the protocol page and the glossary say. The README now uses their names. |
| Receipts hold the lot's value | They are dust. Quay records the credit. |
| The seal is one threshold signature | On a Release or a Take it is a multisig in script. |
| The Challenge takes the bond | It takes the stake. Quay slashes the bond when the Claim is buried, Challenge or not. |

Also not understood: *connector*, *watcher*, *eject*, and 144 blocks from what. In the trust table: *ceiling* (there are two), *the window*, *round trips within a block*,
*lose their disks*, *move a lot*, *whose seal Quay has stored*, forged balances shown to an operator *as it starts*, and the lender's last sentence.
The table gained links, and the glossary *ceiling* and *window*. The table's claims are unchanged, and it is still the hardest part to read.

## The exercise

The task was to refuse a withdrawal to pay-to-anchor. Quay already did, so the reader made it refuse a taproot key that is not on the curve, as version 3 of the rules.
**That was an exercise, and is not merged**: Quay still pays such a key.

It took about 6 minutes from opening the README to the commit, most of them compiling. The new test failed without the rule. With it, `quay-state`'s 266 tests passed,
as did the version tests of `replica` and `follower`, 12 seeds of the simulation and 12 games of the search. `scripts/check` and the cluster tests were not run.

| what stopped or slowed the reader | mended in |
| --- | --- |
| The page on withdrawals didn't say which scripts they may pay, and a search for P2A didn't find the rule | [Withdrawals](../docs/concepts/withdrawals.md#from-request-to-payout), and the comment on `is_payable` |
| That rule is in `settings.rs`, not in `withdrawal/` | [Contributing](../CONTRIBUTING.md#changing-the-protocol) |
| Versions came up after the last step, but decide where the code goes | Contributing |
| Whether to *reject* or *refuse*, and where each is done | Contributing |
| The steps for a version named `ledger/` and `audit/`, which had moved | [Upgrading](../docs/operating/upgrading.md#for-developers), by another change meanwhile |
| `Settings` doesn't know the version, and quotes call it directly. So the exercise still quotes a withdrawal that it refuses | Upgrading warns of it |
| A cluster test, and the changelog, take 2 to be the newest version | Upgrading lists both |

**Left:** `quay-state` has no test that P2A is refused. Its test of unpayable scripts tries only `OP_RETURN`.

## Thirty comments, without the code

**The score is model-labelled: 25 of 30, where the target is 27.** With the three that were half understood it is 28. Thirty is too few to tell either from 9 in 10: the 95% interval of the first is about 66% to 93%.

The reader was a language model that had written none of the project, and it marked its own answers. It had read the README and the glossary, and saw each comment with its file's path, but not the item's name.
It wrote down all 30 readings before it opened any source. They were drawn with seed 65 from the 10,555 doc comments of the 926 source files that changed between 2212981f and ed1d8388, tests left out. So not every comment is itself new.

| comment | where | what the reader lacked | |
| --- | --- | --- | --- |
| "Tries again to name the entries that lack a name: those with these `terms`, or else all." | `wallet-service/feed/naming.rs` | That naming an entry is finding its customer, and that terms are a deposit address's | Missed |
| "What Quay has yet to repay for one of its trees." | `bridge/stakes/rows.rs` | That a tree is a transaction of stake outputs. The glossary has no *tree* | Missed |
| "Takes from an earlier entry what a later block could no longer tell." | `indexer/history/records.rs` | Which facts those are | Half |
| "… So the numbers leap at each that is from before rules 5." | `wallet-service/feed/numbers.rs` | What *each* is, and why a leap helps | Half |
| "For a block's duties." | `quay-state/budget.rs` | That it is a budget of execution. The reader guessed bytes | Half |

Three of the other 25 were right only by a guess at a word that the glossary lacks: *patience*, *the books* and *offer*.
The five were then rewritten, which doesn't raise the score: it stands for the comments that were not drawn. What they shared is a private noun, or a pronoun in place of one.
