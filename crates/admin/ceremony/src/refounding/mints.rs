//! The mints on which Keelchain and the kept state differ.

use std::collections::{BTreeMap, btree_map::Entry};

use bitcoin::{Amount, OutPoint, Transaction, Txid};
use quay_state::bridge::DepositStatus;
use quay_state::{AccountId, State};

use super::books::Crossing;
use super::chain::Chain;
use super::old_bridge::OldBridge;
use super::predecessor::Predecessor;
use super::strays;

#[derive(Default)]
pub(super) struct Mints {
    /// Those of mined Sweeps that the kept state has not minted for.
    pub missed: Vec<Crossing>,
    /// Those Sweeps. The kept state has settled no spend of their lots.
    pub missed_sweeps: BTreeMap<Txid, Transaction>,
    /// The kept state's mints for Sweeps that are not mined.
    pub undone: Vec<Crossing>,
    /// The lots of Sweeps that no state has, if the deed's way can't move them. Nothing is minted for those.
    pub unmovable: Vec<tx_graph::Coin>,
}

impl Mints {
    pub async fn find(
        old: &OldBridge,
        (deed, undone): (&Predecessor, &[&Transaction]),
        chain: &impl Chain,
    ) -> anyhow::Result<Self> {
        let (kept, mut sweeps) = (old.kept(), BTreeMap::new());
        let (strays, unmovable) = strays::find(old, (deed, undone), chain).await?;
        let (mut mints, mut found) = (mints(old), Self { unmovable, ..Self::default() });
        for (&sweep, shares) in &strays {
            for &(outpoint, owner, amount) in shares {
                mints.entry((outpoint, sweep)).or_insert((owner, amount));
            }
        }
        for ((outpoint, sweep), (owner, amount)) in mints {
            let mined = match sweeps.entry(sweep) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => new.insert(chain.mined(sweep).await?),
            };
            let row = kept.deposits.get(&outpoint);
            let advance = row.and_then(|it| it.advance);
            let payee = advance.map_or(owner, |it| it.lender);
            // With no row, the kept state either never saw the deposit, or has archived its mint.
            let is_minted = row.map_or(
                !strays.contains_key(&sweep)
                    && mined.as_ref().is_some_and(|(height, _)| may_be_archived(kept, *height)),
                |it| matches!(it.status, DepositStatus::Minted { sweep: by, .. } if by == sweep),
            );
            let crossing = |account, ending, amount| Crossing {
                account,
                ending,
                id: outpoint.to_string(),
                amount,
            };
            match (is_minted, mined) {
                (false, Some((_, transaction))) => {
                    // As on Quay, the depositor gets what a cheaper Sweep saved after its advance.
                    let due = advance
                        .zip(kept.advance_fees.get(&outpoint))
                        .map(|(it, fee)| it.paid + *fee);
                    let minted = due.unwrap_or(amount).min(amount);
                    found.missed.push(crossing(payee, "deposit_minted", minted));
                    if minted < amount {
                        found.missed.push(crossing(owner, "fee_returned", amount - minted));
                    }
                    found.missed_sweeps.entry(sweep).or_insert_with(|| transaction.clone());
                }
                (true, None) => found.undone.push(crossing(payee, "mint_undone", amount)),
                _ => {}
            }
        }
        Ok(found)
    }
}

/// Who is minted how much, for each deposit and each Sweep of it that any side knows.
fn mints(old: &OldBridge) -> BTreeMap<(OutPoint, Txid), (AccountId, Amount)> {
    let mut mints = BTreeMap::new();
    for state in old.sides.iter().rev() {
        for (_, plan) in state.plans.iter().filter(|(_, it)| state.is_stored(it)) {
            for it in &plan.sweep.deposits {
                let amount = it.coin.value.checked_sub(plan.fee_each).unwrap_or_default();
                mints.insert((it.coin.outpoint, plan.txid), (AccountId(it.terms.account), amount));
            }
        }
        for (outpoint, row) in state.deposits.iter() {
            if let DepositStatus::Minted { amount, sweep, .. } = row.status {
                mints.insert((*outpoint, sweep), (row.account(), amount));
            }
        }
    }
    mints
}

/// Whether the rows of a Sweep that was mined at `height` may have left `state`. They leave in order.
fn may_be_archived(state: &State, height: u32) -> bool {
    let minted = height + u32::from(state.params().burial_blocks) - 1;
    let oldest_kept = state.finished.iter().next().map_or(state.tip(), |(_, page)| page.until);
    minted + state.settings().finished_blocks <= oldest_kept.min(state.tip()).0
}
