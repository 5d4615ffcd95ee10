# Why signatures can't beat a captured Quay

Nine sequencers and one operator can rob the vault. We kept looking for a cleverer set of keys, thresholds and timelocks that would
stop them and cost nothing. An independent review showed that none exists while script checks only signatures, hashes and time. A proof system [would fix it](bugs/K46-nine-and-an-operator.md), and is not built. This is the argument; nothing here was measured.

## The argument

Keelchain checks signatures, hash preimages and time. Whoever holds a key or a preimage can use it whenever they like, so all that
Keelchain ever learns is *who agreed, and when*.

We promise that one honest operator is repaid by an honest Quay, even if the other 39 do their worst. So there is some sequence of
transactions, needing only the seal and that operator's key, that ends with a lot in its wallet whatever the 39 send.

Now give those same keys to thieves. They run our unmodified software on an invented history in which they are rich, and withdraw. Their
Payouts are real, and pay themselves. Keelchain sees the very sequence that it saw before. The 39 are now the honest ones, but they
hold the keys that the 39 cheats held, and we built the graph so that those keys can't stop it.

So the power to be repaid against a coalition *is* the power to rob that coalition. If it takes m operators to rob with a captured Quay,
then 41 − m can freeze an honest one.

| design | operators that rob, with 9 sequencers | operators that freeze the vault |
| --- | ---: | ---: |
| The default | 1 | 40 |
| A veto by 14 | 27, of which 26 need only be away | 14 |
| A veto by 1 | 40 | 1 |

The same holds for speed: a thief can drain the vault as fast as an honest operator is sure to be repaid. And a way for the honest majority to rescue
coins from a captured Quay is a way for a dishonest one to take them from an honest Quay.

## What it leaves open

- **Fewer than a quorum.** The thieves above need a whole seal. Six to eight sequencers can fork Quay, but can't break its rules on either side.
  That case can be won outright, and [is](forks.md).
- **A rate limit.** Timelocks that open only a few lots each day would slow a thief. They would slow a lone honest operator just as much, and so
  weaken the promise of 2 hours. We didn't build them.
- **A proof.** Only something that can't be produced for an invented history breaks the symmetry: a validity proof of Quay's whole ledger, checked
  through a garbled verifier as in BitVM3. The review put that at 120 days or more, with new signatures and hashes throughout Quay.
  An interactive fraud proof won't do, because a captured Quay withholds the blocks, and on Keelchain a true complaint of missing data looks like a false one.

## A wrong guess

We thought of receipts as proof of payment, and so as a defence against Quay. They prove that a Payout is on this branch of Keelchain, which
defends against reorgs and forks. They don't prove that anyone was owed it.
