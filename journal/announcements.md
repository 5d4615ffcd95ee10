# Announcing harbour payouts

## The problem

[A review](reviews-of-the-cures.md#credit-and-the-second-lock) showed that six sequencers and an operator could have one balance paid twice: by a Payout on one side of a fork, and from the harbour on the other.
A Payout is judged when it is buried, since its receipt can be frozen. A harbour payout was judged only when it was sealed, and the thief could keep the seal until the other side had paid too.
We had relied on an honest operator's Veto, and the cheats can keep that operator out of a lot.

## Options

| option | |
| --- | --- |
| Quay verifies the graph of any lot that a sitting operator didn't sign | An operator can't veto a lot that its side never heard of. It would also put signature checks in the block's budget, for every lot after one ejection |
| Freeze receipts once a lot is stolen, and hold them while the harbour has coins | It delays no user. But a deposit that only one side mints can still be escaped unseen, and its depositor bears the loss |
| A harbour payout spends every lane's baton | It then conflicts with every Payout, but one stuck lane stops it, and 32 seals leave little room in a version 3 transaction |
| **Announce each by a Void that commits to its outputs, and approve it once that is buried** | Chosen. It depends on no operator, no graph and no knowledge of the lot |

## Why it is enough

Take an announcement, and a Payout that only the other side approved.

- If the Payout is mined first, the announcing side has seen a rogue seal by the time that its announcement is buried, and approves no harbour payout.
- If it is mined later, and its side didn't approve the announcement, that side has seen a rogue seal, and freezes the receipt.
- If its side approved the announcement too, it holds the same payments in escrow until a spend of that baton, which it approved, is buried. So the Payout was for other coins.

So whatever leaves the vault was burned in one history. This is reasoning, backed by tests, and not a proof.

At first the Void stated only the amount, in a stamp. That was not enough: the escrow on the other side could be [another user's](reviews-of-the-cures.md#forks-and-announcements).
A stamp's 56 bits are too few for a hash, so the Void has an `OP_RETURN`, of 43 vB.

## What it costs

- **One block, and not six.** A batch is cut when its Escape is mined, so that both are buried together. A reorg can put the announcement first. The batch then finds no coins, is voided, and is cut again.
  A batch that is cut for coins already in the harbour waits the whole six.
- A Void's fee for each batch, from the harbour's baton, which [its users' fees refill](harbour-fees.md).
- A user can no longer ask for the coins on Quay instead once the Escape is mined. Before, that ended when it was buried.

No row changed its format, and neither did the books of the audit or the simulation: to them an announcement is a Void.

## How it was tested

With the announcement taken out (`pay-from-the-harbour-unannounced`), the ledger's tests take 200 coins for 100, and with it 100 at most. They try an old lot, one with a junk graph and one that a side never heard of.

The search had left Escapes out of its forked games. Allowing them was not enough: 2,000 games missed the planted bug, in which 32 Escapes were mined. So now some games fork while a lot is escaping.
Games 368 and 2,603 then catch it, and 3,000 games pass without it, with 218 Escapes.

The simulation then found, in 2 seeds of 10,000, that a miner who is paid to hold back three announcements held the batch for good. Other Voids get seven tries, each dearer than the last, and we had given
these only the harbour payout's three. They now get the seven (seeds 1626 and 9623), and none offers more than half of the baton.

## What is left

Six can still escape a lot that the honest operator didn't sign. Its coins then lie under the seal alone, until they are swept back.
