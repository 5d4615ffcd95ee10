# The Redeem

## The problem

A lot could repay an operator only through a stake output that was bought before the lot was made, and only once. An outage, a rotation or a large
deposit left the honest operator with no Claim ([H1](bugs/H1-left-out-of-lots.md)), and a bribe could use up the one that it had
([H2](bugs/H2-challenged-claim.md)). If the other operators then did nothing, the lot never left the vault.

## The options

| option | why not |
| --- | --- |
| Make no lot until every operator has a stake output | One operator could stop deposits. It does nothing for a challenged claim. |
| Several Claims for each operator | Any number can be used up, and each multiplies the signing. |
| A script path for migrations alone | The new lots need stake outputs too, and a fork could move every lot away from the honest operator. Migrations [use this one now](migrating-by-rescue.md). |
| **A script path that spends the lot with its price** | Chosen. |

## The design

Each lot has a leaf for each operator of its roster: that operator's key, and the seal. Both sign the whole transaction, which spends the lot and the
receipts together. [Repaying operators](../docs/concepts/repayment.md#the-redeem) has Quay's rules.

- **A leaf for each operator**, and not one that lists them all, is 1,100 bytes less of witness at 40 operators (derived). It also ties the signature to the operator whose receipts are spent.
- **The seal is in script**, like a Release's, so it is gathered in one round and needs no FROST key.
- **No leaf with the veto on.** Quay would approve no Redeem there, and a path that nothing uses is only a risk.
- **Nothing is reserved.** A hold with no deadline would let a cheat keep a lot under an old seal for good. Operators pass over a lot that has an approved Redeem,
  unless it is stuck. They can afford to: receipts worth that lot back nothing else, so the other lots cover everyone else.
- **Such a lot can be redeemed by anyone of its roster, and claimed by nobody** ([N52](bugs/N52-withheld-redeem.md)).
- **A key that has rotated stays** for the lots that it could redeem, since the seat's new key is in none of their scripts.

## Under each row of the trust table

| who cheats | what the leaf gives them |
| --- | --- |
| Operators alone, with Takes sealed or not | Nothing: it needs the seal, and Quay seals only a transaction that spends receipts worth the lot. A cheat's Redeem can beat an honest Redeem, whose receipts are then free again once it is buried. It can beat no claim but a lapsed one. |
| 4 sequencers | They stop Redeems, as they stop Releases. |
| 6 to 8, with operators | Each side seals only what its own rules approve, and Keelchain spends a receipt once. Receipts that come after a rogue seal are frozen. |
| 9, with no operator | They need an operator's signature. It signs only what it derives from a state whose facts it has checked, to its own wallet or that of a key that it signed a rotation to, and under its fee ceiling. |
| 9 and an operator | With the veto off they robbed the vault already. Now they needn't wait 144 blocks, in which nobody could stop them, and the operator needs no stake outputs. With it on there is no leaf. |

## What others make of it

Quay reports a Redeem as a `Taken` lot. Watchers and the vetoer look only at Claims, and a mirror drops a lot once any spend of it is buried.
The indexer's list of claims has no row for a Redeem, since there is no Claim. A lender depends only on Sweeps. An operator's books show it as `Redeem`, and count it as repaid.

## What it costs

See [the sizes](../docs/reference/transaction-sizes.md): a Redeem is smaller than the claim that it replaces. Spends of a lot by its key are as before.
Every lot's script changes, and so do the formats of a migration's plan, of requests and of Quay's state.
