# Replacing and cancelling a payment on the command line

## The problem

A signed transaction stays valid while its coins are unspent. The wallet gave a dropped payment up with a mark, and steered the next payment onto the same coin.
Three reviews found ways round that ([N200](bugs/N200-given-up-and-mined.md), [N262](bugs/N262-paid-anew-with-another-coin.md), [N282](bugs/N282-notice-that-never-goes.md)): another payment took the coin, a PSBT was exported earlier, or two were given up and a third amount was paid.
All have one cause. The wallet had to guess which new payment stood for which old one.

## The rule

- A payment is a list of versions, and each spends a coin that all the others spend. `Versions::push` asserts it. A cancellation is a version that pays only the wallet.
- Its coins are kept from every other payment until a spend of them is buried. Only then is it called "never made".
- Until then its payee gets no new payment, on either ledger, unless it is plainly on its way. A dropped one holds up every payment, since its payee may have a second address.
- Only `bump`, `cancel` and a payment's own command sign a version, and each asks. `status` sends nothing.

That deleted the `given_up` list, the ranking of given-up payments by likeness, the check for coins in the mempool, the check for a rival at sending, the reservation by equal output, and raising a fee to get a new txid.
A file of bb0feab3's needs no conversion: a payment that it gave up shows as dropped, and waits for `cancel`.

## Options

| option | result |
| --- | --- |
| Keep the coin for "its own" replacement | Still a guess at which that is, and a user who pays nothing stays exposed for good. |
| Cancel, and pay anew at once | The cancellation can be dropped like the payment, and both payments are then valid. |
| Cancel, and have later payments descend from the cancellation | [The TypeScript client does](typescript-payments.md). It saves an hour, but must follow lines of change, and spend unconfirmed coins, which this wallet never does. |
| **Cancel, and wait for burial before paying that address** | Chosen. Whoever still wants to pay has `bump`, which takes no wait. Only a change of amount costs the six blocks. |

A cancellation of one coin costs 111 vbytes.

## `bdk_wallet`

Version 3.2.0 was read, and not built in. The five files that do this job have about 1,030 lines.

| job | in `bdk_wallet` | lines that it would save |
| --- | --- | --- |
| Choosing coins, and raising a fee | `TxBuilder`, `build_fee_bump` and `replace_by_fee` | About 110 |
| Keeping a payment's coins | `lock_outpoint`; an evicted transaction's coins are otherwise free, which is the fault above | None |
| Raising the fee of a dropped payment | `build_fee_bump` refuses a transaction that is not canonical | None |
| Knowing where a payment stands | From a chain that the caller feeds it, block by block | About 50, for a new feed and store. This wallet keeps no chain, and restores by one scan |
| Holding up a payee, advances, and what the user is told | Nothing | None |

It also needs `miniscript` 12 beside our 13, and a second way to sign beside `Draft`. So it would add more than it saves. It is worth another look if the wallet ever uses more than one address.

## Advanced deposits

A new version of a deposit is a new outpoint, whose mint goes to the depositor though a lender has paid for the old one ([K64](bugs/K64-lenders-risk.md)). So the wallet asks Quay before it signs one, and signs none if a version is advanced or Quay is silent.
If that txid is barred, the coins stay set aside until Quay forgets the deposit. An advance that lands just after the look is not caught.

## What it can't do

If all of a payment's coins were a stranger's, and a reorg undid them, nothing can conflict with it. `cancel` says so, and forgets it on the user's word. Spending only buried coins would close this, at an hour's wait on every coin received.

## Wrong guesses

- "Every version spends the first one's coins" is too weak. If a reorg undoes one of two coins and later the other, two replacements share nothing. Hence the coins that all versions share.
- Taking a higher fee out of a payment with no change looked harmless. But a named amount can happen to have none, and `bump --yes` would then underpay an invoice. It takes `--from-amount`.
