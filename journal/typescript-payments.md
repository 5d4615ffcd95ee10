# Payments from the TypeScript wallet: one record, one rule

## The problem

Three reviews in a row had a payee paid twice after a payment was given up ([N200](bugs/N200-given-up-and-mined.md), [N262](bugs/N262-paid-anew-with-another-coin.md), [N282](bugs/N282-notice-that-never-goes.md)).
Each fix added a mark. By bb0feab3 there were two stores, a list of payments with three flags and a map of doubted coins, and giving up only set a flag: the old transaction stayed valid, with nothing against it.

The doubted coins had a fault of their own. They had no txid, so any spend of one read as "may have landed". A payment that a node refused as dust left such a doubt.

## Options

| option | result |
| --- | --- |
| Reserve the coin for the replacement | A user who gives up and pays nothing stays exposed for good, and a wallet with one coin can pay nobody else. Not built. |
| Cancel, and pay nobody until that is buried | Safe and short, but an hour in life, and the guide's "give up and pay anew" would fail. Not built. |
| Cancel, and make every later payment descend from the cancellation | If the old payment wins the race, payments to other people die with the cancellation. Dropped on paper. |
| **Cancel, and make later payments to that address descend from it** | Chosen. The replacement can be sent at once, on the cancellation's unconfirmed output. |

A cancellation alone is not enough. It can be dropped or reorged like the payment, and a replacement from other coins would then be mined beside the original.

## The rule

A payment is recorded before it is sent, and kept until a spend of its coins is buried. One flag says that its payer takes it as not made, whether it was given up or had no answer.
A payment to the same address must then spend one of its coins, a coin of one of its kept parents, or an output that descends from a rival. A signed PSBT meets the same check when it is sent.
If such a payment turns out to be mined, the next one to that address is refused until a person has been told.

The test doesn't ask which coin was picked. It replays all that the node was ever sent, as a miner could, and asks whether both payments can be mined. It runs on named cases and on 12 seeded walks of 20 steps.

Cancelling costs 111 vbytes: 1,110 units at the normal rate.

## What it can't do

- If a payment's only coin was a stranger's, and a reorg undid it, nothing can conflict with it until that coin returns. The wallet refuses that address once and says why. Spending only buried coins would close this, at six blocks' wait on every coin received.
- A payee's second address is a different payee to the wallet. So since [U27](bugs/U27-a-payee-paid-twice.md) every payment after `giveUp` descends from the cancellation, which is the option that was dropped above.
- Records are in storage. Programs that share a key must share that, and `folderStorage` lets one at a time hold it. Its lock was first a lease, which [a pause defeated](bugs/PR2-paused-payer-loses-its-lock.md). Tabs use Web Locks, which browsers offer only with TLS or on loopback.

## Fees

With no estimate the fee was `NaN`. Every comparison with it is false, so the change counted as dust: [N340](bugs/N340-no-estimate-burns-change.md). Each answer now passes a Valibot schema, chosen over Zod because a bundle takes only the parts that it uses.

For "what is signed is what was reviewed", two forms were weighed. Signing the reviewed transaction whatever happened since would send a deposit into a spike at a fiftieth of the going rate. Asking again at every change would never end on a busy chain.
So the reviewed fee is a cap: it is paid while the going fee is within a quarter above it, and past that the page reviews again.

## Wrong guesses

- An input was first counted as 57.5 vbytes. A coin of 576 units then looked worth spending at 10 units a vbyte, and lowered the most that could be paid by 4, since sizes round up.
- "Dropped" first meant absent and with no rival. Cancelling a parent then made its child vanish from that list unpaid.
- The PSBT library refuses a finalized input that keeps its internal key without its Merkle root. The shared vectors have one, so its script check is off, and signatures are verified here.
