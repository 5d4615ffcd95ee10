# Repaying at once, whoever is away

## The problem

[The early Take](early-repayment.md) needed every signer of the lot. With one operator away, repayment took 152 blocks and not 14. In an independent test the vault's outflow then fell from 364,001 coins to 5,127.

## Options

| once the Release is buried | needs | vbytes | verdict |
| --- | --- | ---: | --- |
| The early Take | All 40 signers, two rounds | 169 | The problem |
| Skip the Claim, and always redeem | The seal and the operator | 519 in all | No claim could be challenged |
| A new leaf on the Take connector | The same | about 700 | Old lots' graphs are signed, and lack it |
| The lot alone, by its Redeem leaf, with a txid that Quay records on request | The same | about 420, and 145 for the stake | Pays twice on a fork |
| **The same, with a txid that any copy of Quay can derive** | The same | The same | Chosen |

The same two parties could already spend that leaf, so no key gains a power.

## The design

1. A **prompt Take** has one input, the lot, and one output, to its claimant's wallet. Its fee is one of 40 steps, from 512 units up, and every two steps double it. Its nLockTime and nSequence name the lot and the claimant.
2. Sequencers seal any of them once the claim's Release is buried. There is no request and no row. The operator asks for the cheapest step that pays the going rate.
3. When a spend of a lot is buried, Quay derives the prompt Takes of each claim on that lot, lapsed or not, and compares txids. The other claimants are repaid on Quay, as before.
4. **With the veto off, a released claim ends only when a spend of its lot is buried.** A spend of its Take connector alone cancels nothing and pays nothing.
5. The operator recovers its stake after 145 blocks, by the connector's second leaf. Quay keeps the lot's row for that until the stake is back, however long the operator is away.

The pre-signed Take is always sealed and stored too, so a halt of Quay costs the claimant only the wait. With the veto on, lots have no such leaf, every Take waits, and a claimant with no seal can still trade its claim for its stake and a balance.

Claims that are under way at the upgrade need no conversion, since no row changed. An early Take that was signed before it spends the connector, and is settled as any Take is.
A refounding charges the operator whose key is in the leaf that the witness shows. An operator's books go by its own signature, since the transaction spends none of its coins and would otherwise look like a gift.

## What the attacks found

**An independent review refuted the first draft: it paid an operator twice, within the first trust row.** A spend of the Take connector alone cancelled a released claim, and Quay paid the lot's value as a balance.
So a claimant could keep its sealed prompt Take, recover its stake, get that balance, and then send the Take, which needs no connector. We had checked which keys gain a power, and not which of Quay's rules lean on the connector.
A refounding would have paid twice too. And the draft skipped the ordinary seal once a prompt Take was mined, which a reorg and a halt could have stranded.

**The mend was wrong too.** It had Quay record each approved txid, and ignore the connector once one was approved. But six sequencers can fork Quay, and the other side lacks that record:

- The claimant has its prompt Take sealed on one side. On the other it recovers its stake, withdraws the balance, and then sends the Take.
- Or it simply sends the Take. The other side doesn't know the txid, calls the lot stolen, and pays the claimant a balance for the claim that the theft cancelled.

Either robs the vault, which the trust table says that 6 to 8 sequencers can't. Every other approval is safe on a fork because its transaction spends something that both sides watch: a receipt, a connector or a baton.
A prompt Take spends no such thing, so both sides must be able to recognise it unaided. That also made the design smaller, by a request, a table and a round trip.

`scripts/bugs` plants both: `cancel-a-claim-that-holds-a-prompt-take` and `overlook-a-prompt-take`.

## What it costs

- **The payee is fixed**, since the other side of a fork may not know of a rotation. So a key that has rotated waits for the pre-signed Take, which can pay the seat's new key.
- **The fee is up to half over the going rate**, because of the steps.
- **A miner can be bribed against a few txids.** The prompt Take doesn't outbid that. The pre-signed Take, whose txid is free, does so once it is due. Before, any signer could cause the same wait for nothing.
- **The operator must be running** when its Release is buried. Sequencers used to send early Takes.
- **A leaving operator's bond waits for its last stake**, 145 blocks after its last Claim.
