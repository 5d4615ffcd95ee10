# Paying for Escapes' stakes out of fees

This is a design, and it is not built. Figures are derived unless they say otherwise.

## The problem

Every lot needs one of Quay's stake outputs, which prepays its three Escapes and their Vetoes. It holds 0.018 coin, and costs 0.0185 with its share of a tree's Branches. Operators donate them, and nothing repays that.
An output returns to stock when its lot is taken, so the cost follows the greatest number of lots that the vault has ever had.

| | lots added | stakes | against the vault's growth | against operators' profit |
| --- | ---: | ---: | ---: | ---: |
| Full lots of 500 coins | 2 for each 1,000 coins | 0.037 coin | 37 millionths | |
| A young bridge for 20 days, in an independent test | 567, of 15 coins on average | 10.5 coins | 1,260 millionths | 5.6 times |

The harness hides this, since its genesis gives Quay every output that a run will need. An operator with no coins also can't donate, so deposits may wait for it ([N2600](bugs/N2600-a-drained-operator-donates-nothing.md)).

## What must stay

**Vetoes must be prepaid.** A captured Quay can empty every operator's wallet with forged withdrawals, and then begin an Escape on every lot. Vetoing 4,000 lots three times takes 8 million vbytes, or 8 coins at tenfold fees. So an output of dust, with the vetoer paying, would let nine sequencers take the vault.

## Options

| option | why, or why not |
| --- | --- |
| Operators front a tree, and Quay repays them on Quay from a fund of fees | The smallest change: one request that names the root beforehand, one row for the fund, and one for debts. But a drained operator still can't front, so N2600 stays. |
| Each Sweep makes its own lots' stake outputs, at its depositors' cost | No stock, no trees and no waiting. But a lone deposit of 0.001 coin would pay 0.018, and an output of a taken lot would be stranded, so the cost would follow all lots ever made. |
| The fee is taken from withdrawals | Nobody new pays. But a bridge that only takes deposits, as at its launch, earns nothing. |
| **Each Sweep pays a share of its deposits to Quay's stake script, and Quay joins those coins into trees** | No operator's coins are needed, and nothing is owed. Chosen. |

## The design

1. A Sweep of deposits gets one more output, to a *stake purse* under the seal, while Quay's stock and purse together are under the stock that it wants. It holds 50 millionths of the deposits, and is left out if that is under 10 times its own cost of 43 vbytes and a later input of about 300. A deposit's cap on fees covers it, and quotes show it.
2. A Sweep that uses up the stock, such as that of one large deposit, pays for each of its full lots at the same rate: 0.025 coin against a price of 0.0185. So a burst refills the purse that it empties.
3. When the stock is under what new lots need, Quay approves one sealed transaction that turns the purse's buried coins into a tree's root. That is a new kind of approval, which signers check as they do a Void: all of its outputs pay Quay's own scripts.
4. The stock that Quay wants is the reserve of 8, plus the lots of the deposits that wait, plus what the last 14 blocks used. Today operators give up to eight outputs for each full lot of the vault.
5. Operators' donations, their turns and their budgets are deleted. Anyone may still donate.
6. The harness founds a bridge with the ceremony's default stock, and no more.

A deposit that needs more outputs than the stock has is a trap: it can't be swept until outputs exist, and only its Sweep would pay for them. So a Sweep must be able to use a tree whose root is its own output. The txid doesn't depend on the lots' graphs, so that is possible, but every signer and watcher must then derive the tree from the plan.

## Why it isn't built yet

**It pays only once the vault stops fragmenting.** At 50 millionths, a lot must average 370 coins of deposits to pay for its stake. The young bridge above would raise 0.84 coin against a cost of 10.5, and its deposits would then wait for ever. Charging it the true 630 millionths of every deposit would be over three times a withdrawal's fee for capital.
If small lots are first gathered by migration, so that they number at most twice the full ones plus 20, that bridge needs 53 outputs, or 0.98 coin. The founders' stock and the fee then cover it. So gathering lots comes first.

**It changes what every deposit mints.** The audit, the simulation, the independent check, both wallets and lenders each work that out for themselves, and the purse must be moved when a committee is replaced or a bridge refounded.

Meanwhile a donation [can no longer be lost](bugs/U28-donations-are-lost.md) for being too small.

## What an attack on paper found

**An independent review found that this design can't be built as it stands.**

| finding | least mend |
| --- | --- |
| After a sequencer is replaced, every lot needs a new stake output: 74 coins for 4,000 lots. Migrations pay nothing into the purse, so the old seal would stay in use. | Keep operators' coins as the fallback |
| Sweeps that are too small to pay a share still take a stake output, so a stranger can run the stock down and stall small deposits. | The same |
| No fee cap is over 1 coin, so deposits of over 20,000 coins would be held. A Sweep's fee is also divided equally, so a least deposit beside a large one would owe too much. | A share in proportion, outside the miners' fee, and cut to each cap |
| The purse is under the seal alone, so nine sequencers could pocket each deposit's whole cap. | Signers bound the share themselves |
| Lots are often half full, which doubles the price. | 75 millionths |

The option in which operators front the stakes and are repaid out of fees has none of the first four faults, so start from that one.
