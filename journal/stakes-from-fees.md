# Paying for Escapes' stakes out of fees

Figures are derived unless they say otherwise.

## The problem

Every lot needs one of Quay's stake outputs, which prepays its three Escapes and their Vetoes. It holds 0.018 coin, and costs 0.0185 with its share of a tree's Branches. Operators donated them, and nothing repaid that.
An output returns to stock when its lot is taken, so the cost follows the greatest number of lots that the vault has ever had.

| | lots added | stakes | against the vault's growth | against operators' profit |
| --- | ---: | ---: | ---: | ---: |
| Full lots of 500 coins | 2 for each 1,000 coins | 0.037 coin | 37 millionths | |
| A young bridge for 20 days, in an independent test | 567, of 15 coins on average | 10.5 coins | 1,260 millionths | 5.6 times |

The harness hid this, since its genesis gave Quay every output that a run would need. An operator with no coins also couldn't donate, so deposits could wait for it ([N2600](bugs/N2600-a-drained-operator-donates-nothing.md)).

## What must stay

**Vetoes must be prepaid.** A captured Quay can empty every operator's wallet with forged withdrawals, and then begin an Escape on every lot. Vetoing 4,000 lots three times takes 8 million vbytes, or 8 coins at tenfold fees. So an output of dust, with the vetoer paying, would let nine sequencers take the vault.

## Options

| option | why, or why not |
| --- | --- |
| Each Sweep makes its own lots' stake outputs, at its depositors' cost | No stock, no trees and no waiting. But a lone deposit of 0.001 coin would pay 0.018, and an output of a taken lot would be stranded, so the cost would follow all lots ever made. |
| Each Sweep pays 50 millionths of its deposits to a purse under the seal, and Quay turns that into trees | Our first design. It needs no operator's coins, but changes what every deposit mints, and [a review](#what-an-attack-on-paper-found) found four faults in it. |
| Quay's burned fees pay | The young bridge burns 0.04 coin in 20 days, which is two outputs. |
| A fixed share of every withdrawal's fee fills a fund | A vault that has stopped growing would pile up coins for nobody. |
| **Operators front a tree, and are repaid out of withdrawals' fees while anything is owed** | Chosen. No script, mint, quote or wallet changes. |

## The design

**The price names its payer.** A payment of any value already buys the largest tree that it covers. An operator adds 1,000 units and its own number, which go to the first Branch's fee.
We first meant it to name the root in a request beforehand, but a fee bump changes the root, and a request made afterwards could claim another's payment.

**Quay owes for an output once it has a use for it**: it has been handed out, or is within the stock that Quay wants. Otherwise a cheat could buy 10,000, and take half of everyone's fees for years.
Judging that once, as the root is buried, would let a cheat get its own tree in first and turn an honest operator's into a gift. So it is judged again at each block, and a tree that was bought too early is repaid later.

**Each buried Payout gives half of its fee for capital to the oldest debts**, as a balance. That is 92 millionths of what is withdrawn, against 37 to 74 of the vault's growth. The fee for bytes is left whole, so the share makes no Payout a loss that covers its bytes.
What an operator would pay to itself is struck off, so one that works alone keeps its credit whole. Debts are paid in no other way, and the vault backs none.

**Quay stocks less.** It wants 48, or one for every 16 lots, or three for each planned lot, plus what waiting deposits need. It used to want one for every 4 lots or six for each planned, and operators bought twice that, rounded up to a power of four.
An operator now buys just what is lacking, counting trees that are not yet buried. Only after three blocks of an urgent need do five operators in forty buy at once.

**The harness founds a bridge with that stock and no more**, and the ceremony's default fell from 1,024 outputs to 48.

**The audit takes Quay's tallies as stated, within bounds**, since it would need all of Quay's stock to know when a debt falls due. They must add up to nothing, nobody is repaid more than it paid on Keelchain, and nobody gives over half of its fees. Every operator's worth must then match to the unit.

This pays only because [small lots are gathered](small-lots.md#gathering). The young bridge's 567 lots would have taken 13 times its share of the fees.

## What it costs

- Operators as a whole still bear the stakes, now in proportion to their fees. A bridge that only takes deposits repays nothing until users withdraw.
- Outputs that Quay never wants are never repaid, and a refounding drops all debts.
- A new bridge's first 40 lots use up its stock. A larger burst than that waits about 8 blocks for a tree, unless the founders bought more.

## What was measured

One run on a crowded machine, of `scenarios/young-growth.toml` cut to 1,000 blocks of 450 ms, passed its audit. It made 1,029 lots and ended with 63, where full ones would be 48. Deposits waited 10 blocks at the 99th percentile.
In another of 400 blocks, all 1,612 statements agreed with the audit. The four operators earned 0.27 coin after miners' fees, fronted 0.89, and were still owed 0.78.
So a young bridge is at a loss for its first days, while it buys the outputs that its small and planned lots use over and over. [The whole 2,880 blocks](saving-up.md#operators-profit) end in a profit.

## What an attack on paper found

An independent review found that the first design, with a purse, couldn't be built. The chosen one has had no such review.

| finding | least mend |
| --- | --- |
| After a sequencer is replaced, every lot needs a new stake output: 74 coins for 4,000 lots. Migrations pay nothing into the purse, so the old seal would stay in use. | Keep operators' coins as the fallback |
| Sweeps that are too small to pay a share still take a stake output, so a stranger can run the stock down and stall small deposits. | The same |
| No fee cap is over 1 coin, so deposits of over 20,000 coins would be held. A Sweep's fee is also divided equally, so a least deposit beside a large one would owe too much. | A share in proportion, outside the miners' fee, and cut to each cap |
| The purse is under the seal alone, so nine sequencers could pocket each deposit's whole cap. | Signers bound the share themselves |
| Lots are often half full, which doubles the price. | 75 millionths |

The option in which operators front the stakes and are repaid out of fees has none of the first four faults.
