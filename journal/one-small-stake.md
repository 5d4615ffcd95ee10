# One small stake

## The problem

A stake was a thousandth of its lot, in four sizes, and every lot needs one from every operator. For a vault of 2 million coins that is 2,000 coins each.
To keep operators stocked, Quay kept a target for each size and each recent block, and deposits waited on those targets
([the old design](seed-notices.md), [K14](bugs/K14-later-deposit-takes-stakes.md), [V1](bugs/V1-spoiled-plans.md), [N61](bugs/N61-waiting-deposits-ask-one-each.md)).
Both reasons had gone: a [sealed Take](sealed-takes.md) guards the vault whatever the Challenge pays, and an operator that is left out of a lot [redeems](redeem.md) it.

## The design

- **One size**, 139,240 units: a Challenge at 100 times the normal rate. With the veto on the stake is a Veto's fee, so the founders choose it.
- **A Claim takes its value from its tree's row**, not from its lot's value. Old lots therefore keep their graphs with no table of old sizes, and no lot's row,
  stored signature or watcher's mirror is converted. A signer refuses a graph whose tree is too small, since a captured Quay could forge that row.
- **What to hold is a function of the state**, with no history: six for each planned lot, a quarter of the vault's lots, or 48, whichever is most, plus what waits.
- **With the veto on** each operator has one clock, which starts when it falls short and stops when it has registered what it lacked. A pool waits while
  an operator with under 18 blocks on its clock can't cover it and the pools ahead of it.
- **After an upgrade**, with the veto off, Quay approves a Redeem in place of a Claim that would need an outdated tree. The operator spends such a tree once none of its
  open claims needs it. With the veto on it waits until no lot names the tree, and those lots migrate. It knows a tree's nodes by their values, since listing their outpoints takes a hash for each branch.

## What each part gains

| | before | after | method |
| --- | ---: | ---: | --- |
| An operator's stake outputs in 4,000 full lots, in coins | 2,000 | 5.6 | derived |
| Its least stock | 29 | 0.07 | derived |
| What its Payouts leave for the next trees | 7 | under 0.2 | derived |
| An honest claim that is challenged costs | 0.5 | 0.0014 | derived |
| Blocks that a burst waits for an operator that never restocks, veto off | 18 | 0 | `bursts::` |

## What it costs

- **The donations stay, and cost three times as much**: 0.019 coin for each lot by which the vault grows, for [its three Escapes](recovery-leaves.md). That is 1.9 coins from each of 40 operators for 4,000 lots.
  A user with no Keelchain coins needs an Escape that somebody has paid for. Only an Escape that pays out of its own lot would end them, and Quay and every vetoer would then have to follow a lot to a new outpoint after each Veto.
- A deposit can still wait for one of Quay's stake outputs. An operator now donates out of turn once the stock is under half of what is wanted, so one operator keeps up with six times the peak
  (`one_operator_keeps_quay_in_stake_outputs_through_a_rush`). A sudden deposit of over a quarter of the vault waits for a donation, about 15 blocks.
  Cheats' tiny lots can make small deposits wait as long, once operators have given eight stake outputs for each full lot's worth. They can't touch the last 8, which large deposits and migrations use.
- With the veto on, a deposit behind a burst waits with it, for 18 blocks at most. It used to pass. And a small lot ties up as large a stake as a full one.
- A donation that is not yet buried at the upgrade pays the old script, so it [counts as an old tree](bugs/N605-donation-at-the-upgrade.md).

## Wrong guesses

- Operators saved late Challenges in the order of their fees, as a stand-in for their lots' values. With one size, 30 small lots came before two full ones. They now go by the value at risk.
- Counting a migration's lots as traffic asked for 486 stake outputs in a vault of 71 lots. A migration hands back as many as it takes, so it no longer counts.

## Weighed and not built

All of these figures are derived. Keelchain's block fills at 5.2 times the peak, so none of the first three buys capacity that is needed.

| design | gain | why not |
| --- | --- | --- |
| **Deposits that join the Sweep directly**, with no address in between | 66 vbytes for 103, a block sooner, and a third of the signing | Every depositor signs the Sweep, and one that falls silent changes its txid and so every graph, at no cost to itself. Of rounds with 400 wallets that each fail once in 100, 2% finish. Exchanges would still need addresses, so it adds about 2,500 lines and deletes none. |
| **Netting** deposits against withdrawals | Under 4 vbytes a crossing, if deposits fund Payouts | Paying withdrawers straight from depositors needs amounts that match, and leaves the depositor no Refund. |
| **Channels** | The 100 busiest wallets make 55% of the traffic | A withdrawal is promised as a payment on Keelchain, which a channel's balance is not. |
| **Shared stakes**: many lots' Claims name one of an operator's 64 outputs, and conflict | Under 1 coin for each operator, no trees or Branches, about 1,000 lines fewer, and 45 to 90 vbytes a stake for 94 | One claim kills its operator's Claims on a 64th of the vault, so a lone operator would mostly redeem. With the veto on there is no Redeem, so the trees would stay as well. One small size already frees over 99% of the coins. |

## On whole clusters

One run each, at f08b7490, with all 64 nodes. `claim-storm`, `captured-quay`, `bribed-miners` and `long-squeeze` passed as they are.
The most that an operator held in stake outputs was 28 coins in `peak.toml` cut to 25 blocks, and 27 in `bribed-miners`. We had derived about 10.
In `long-squeeze`, whose Takes are unsealed and so keep a large stake, it was 11,815.
