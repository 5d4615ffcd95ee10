# Repaying at once, whoever is away

**Status: designed, and not built.** The figures are derived from [the table of sizes](../docs/reference/transaction-sizes.md).

## The problem

[The early Take](early-repayment.md) needs every signer of the lot. With one operator away, repayment takes 152 blocks and not 14. In an independent test the vault's outflow then fell from 364,001 coins to 5,127.

## Options

| once the Release is buried | needs | vbytes | verdict |
| --- | --- | ---: | --- |
| The early Take | All 40 signers, two rounds | 169 | The problem |
| Skip the Claim, and always redeem | The seal and the operator | 519 in all | No claim could be challenged |
| A new leaf on the Take connector | The same | about 700 | Old lots' graphs are signed, and lack it |
| **Spend the lot alone, by its Redeem leaf** | The same | about 420, and 145 to recover the stake later | Chosen |

The same two parties can already spend that leaf, so no key gains a power. At two claims a block it adds half a vbyte to a crossing.

## The design

1. When its Release is buried, the claimant asks Quay to approve a **prompt Take**: one input, and one output to its seat's present wallet, at a fee rate of its choice. Quay keeps the txid, for at most 16 rates, each under 1% of the lot.
2. The sequencers seal that txid, and the operator signs and sends it.
3. When a spend of the lot is buried, its txid says which claimant took the lot. The spend has no connector to say so, and after a lapse two claimants can be released on one lot.
   So approvals last as long as their claim, lapsed or not, and the loser is repaid on Quay as today.
4. The operator recovers its stake after 145 blocks, by the Take connector's second leaf. Quay keeps a row for that stake, as it does when a claim is overtaken.
   **Once a prompt Take is approved, a spend of the connector cancels nothing and pays nothing.** Only a buried spend of the lot ends that claim.

The pre-signed Take is always sealed and stored too, so a halt of Quay costs the claimant only the wait. A refounding names the taker by the operator's key in the leaf that the witness shows.
With the veto on, lots have no such leaf, and every Take waits.

Both `early.rs` files go, with their two calls, their sessions, the setting `early_take` and the operators' preference for lots whose signers are all present. The audit must learn the new spend.

## What an attack on paper found

**An independent review refuted the first draft: it paid an operator twice, within the first trust row.** Today a spend of the Take connector alone cancels a released claim, and Quay pays the lot's value as a balance.
So a claimant could keep its sealed prompt Take, recover its stake, get that balance, and then send the Take, which needs no connector. We had checked which keys gain a power, and not which of Quay's rules lean on the connector. Plant this bug.

A refounding would have paid twice too, since it finds a lot's taker by the connector, or by a payee of 99% of the lot. And the draft skipped the ordinary seal once a prompt Take was mined, which a reorg and a halt could have stranded.
