# Recovery leaves and spare Escapes

## The problem

With 4 of 12 sequencers' keys lost there is no seal, and nothing leaves the vault. The Escape already gives two weeks' notice, which any one operator can end, so it is the safest path to open to fewer keys.
But a lot had one Escape, and one Veto closed it ([H4](bugs/H4-lots-with-no-escape.md)). Scripts change only as lots migrate, so these went in with [the small stake](one-small-stake.md), before any command uses them.

## The leaves

Quay's stake output, the Escape connector and the escape output each have a leaf for 4 sequencers and many operators: at first 27, and on the last two now all. Three sequencers can't use one even with every operator, so the trust table's first row stands.
The lot's own script and deposit addresses are unchanged. A witness is no part of a txid, so the covenant's signatures on the Escape and its Veto serve both leaves, and the vetoer needs no new rule.

| leaf on | waits | why |
| --- | --- | --- |
| Quay's stake output, and its tree's nodes | nothing | A claim's nSequence holds its tag. So those 31 can also take the donations, and with them every Escape. Four sequencers could already stop Escapes, by not sealing. |
| the connector | `escape_blocks` | The covenant signed that wait. |
| the escape output | `escape_blocks` | Nobody can veto this spend. With no wait, its signers could take coins that an honest Quay was about to pay to users. |

An independent review found that a fork can use these leaves on lots that it has migrated. So after an ejection they take as many sequencers as the seal ([N600](bugs/N600-fork-ejects-and-recovers.md)).
Six sequencers with 27 operators still could, until the leaves that move a lot took every operator ([N601](bugs/N601-fork-and-27-operators.md)).

## Spares

| option | signatures a lot | tweaks a lot | Quay's stake outputs a lot |
| --- | ---: | ---: | ---: |
| One Escape | 122 | 41 | 1 |
| Three, each with its own stake output | 126 | 41 | 3, each a walk down a tree |
| **Three in a chain: each Veto makes the next one's stake output** | 126 | 41 | 1 |
| Eight rounds that spend the lot itself | 136 | not worked out | 0 |

The chain adds 3% to the covenant's signatures, and no curve arithmetic: all three connectors have one script, and the leaves are built once for each roster. It changes no row, and only one Escape of a lot is ever open.
Its price is a stake output of 1,800,000 units for 600,000, all of which an Escape that succeeds pays to miners. Three Vetoes still close a lot until it migrates, and a lost seal stops migrations. So one active cheat can block a recovery.

## Which graph a lot has

Its row names its tree of Quay's, and a tree's size shows whether it pays for spares (`EscapeKind::of`). A field in the lot's row would have meant converting every watcher's mirror, which a captured Quay can't be asked to refill.
A new roster for the new scripts would have given one deposit address two rosters, and a converted genesis another history than the bridge's own.
A list of no or one pair of signatures has the encoding of the old optional pair, so stored graphs open as they are. Only escape outputs needed a field.

## How a recovery spends them

In a [refounding](refounding.md) the members sign each lot's Branches, and all three of its claims, Escapes and onward spends, at once. `ceremony move` sends whichever has its inputs, so a forgotten operator's Veto needs no second round.

A tree's leaf names the operators of the sitting committee's first roster, and all later leaves those of the lot's. If Quay's stake script followed every roster, a cheat could void each donation in flight by rotating its key.
So the Branches need 27 of those earlier keys. A bridge where over 13 of them have gone needs new trees, which today only a change of sequencers brings. `ceremony move` finds that before it sends anything, but nothing starts new trees ahead of need.

## Not built: a leaf with the veto on

There the seal and all but `k - 1` operators should be able to repay one that has no Claim. At `k = 1` that is every operator, who can sign by the lot's key path, so no leaf is needed.
Above that it takes a leaf on the lot itself. A lot's script now follows from its signers alone, and an upgraded bridge keeps its size of stake, so no tree could mark the new script.
It needs a field in `Signers`, and so a conversion of lots, plans and mirrors. It would move only the lots of bridges with `k` above 1.
Either way operators must gather each other's signatures on a Redeem, each from its own checked state, and no call does that.

So five bugs stay open with the veto on. That path would end [H1](bugs/H1-left-out-of-lots.md), [H2](bugs/H2-challenged-claim.md), [M6](bugs/M6-a-lot-it-cant-claim.md) and [N78](bugs/N78-no-unsweep-under-other-settings.md) while fewer than `k` operators cheat.
It would not touch [N68](bugs/N68-outage-vetoes-honest-claims.md), which is about what an operator can know.
