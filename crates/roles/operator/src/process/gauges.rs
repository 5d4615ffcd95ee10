//! Where an operator's money is, for `/metrics`.

use bitcoin::Amount;
use node_runtime::{Gauge, Monitor};
use params::KeelHeight;
use quay_state::{State, bridge::Member};
use serde::{Deserialize, Serialize};
use tx_graph::Claimant;

use crate::{Operator, Trust};

/// An operator's unused stake outputs. Its `/health` lists these under `seeds`.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct StakeOutputCount {
    /// The stake that each holds.
    pub size: Amount,
    /// How many Quay has in stock for it.
    pub left: u64,
    /// How many Quay asks for.
    pub wanted: u64,
}

pub(super) struct Gauges {
    monitor: Monitor,
    /// The Keelchain height at which stake outputs were last counted.
    counted_at: Option<KeelHeight>,
    stake_outputs: node_runtime::Gauges,
    stake_outputs_wanted: node_runtime::Gauges,
    bond: Gauge,
    bond_wanted: Gauge,
    batch_max: Gauge,
    unavailable: Gauge,
    sitting: Gauge,
    balance: Gauge,
    coins: Gauge,
    credit: Gauge,
    receipts: Gauge,
    barred: Gauge,
    trusted_height: Gauge,
    wants_full: Gauge,
}

impl Gauges {
    pub(super) fn new(monitor: &Monitor) -> Self {
        let gauge = |name, help| monitor.metrics().gauge(name, help);
        let by_size = |name, help| monitor.metrics().gauges(name, help, "size_units");
        Self {
            monitor: monitor.clone(),
            counted_at: None,
            stake_outputs: by_size("operator_seeds", "Its unused stake outputs"),
            stake_outputs_wanted: by_size("operator_seeds_wanted", "How many Quay asks for"),
            bond: gauge("operator_bond_units", "Its bond"),
            bond_wanted: gauge("operator_bond_wanted_units", "The bond that it needs to front"),
            batch_max: gauge("operator_batch_max_units", "The most that one Payout takes"),
            unavailable: gauge("operator_benched", "1 while it is left out of new plans"),
            sitting: gauge("operator_sitting", "0 once it is ejected or has given up its seat"),
            balance: gauge("operator_balance_units", "What its confirmed coins hold"),
            coins: gauge("operator_coins", "How many confirmed coins it has"),
            credit: gauge("operator_credit_units", "Buried payouts that no buried Release covers"),
            receipts: gauge("operator_receipts", "How many receipts that credit is in"),
            barred: gauge("operator_barred", "1 while Quay approves no Payout of its"),
            trusted_height: gauge(
                "operator_trusted_height",
                "The newest Quay block on which it may draw on the vault, or 0 in quarantine",
            ),
            wants_full: gauge("operator_wants_full", "1 while it should execute every Quay block"),
        }
    }

    pub(super) fn show_trust(&self, trust: &Trust, wants_full: bool) {
        self.trusted_height.set(trust.trusted_height().0 as i64);
        self.wants_full.set(wants_full.into());
    }

    pub(super) fn show(&mut self, operator: &Operator, state: &State) {
        let (id, wallet) = (operator.keys().id, operator.wallet());
        let credit: Amount = state.receipts_of(id).map(|(_, receipt)| receipt.credit).sum();
        self.balance.set(wallet.balance().to_sat() as i64);
        self.coins.set(wallet.coins().count() as i64);
        self.credit.set(credit.to_sat() as i64);
        self.receipts.set(state.receipts_of(id).count() as i64);
        self.unavailable.set(state.is_unavailable(Member::Operator(id)).into());
        self.bond_wanted.set(state.settings().bond.to_sat() as i64);
        self.batch_max.set(state.settings().batch_max.to_sat() as i64);
        if let Some(row) = state.operators.get(&id) {
            self.barred.set((row.barred_until > state.tip()).into());
            self.bond.set(row.bond.to_sat() as i64);
            self.sitting.set(row.is_sitting().into());
        }
        if self.counted_at.replace(state.tip()) != Some(state.tip()) {
            self.count_stake_outputs(operator, state);
        }
    }

    fn count_stake_outputs(&self, operator: &Operator, state: &State) {
        let left = state.stake_outputs_left(Claimant::Operator(operator.keys().id));
        let (size, wanted) = (state.stake_size(), state.stake_outputs_wanted());
        self.stake_outputs.set(size.to_sat(), left as i64);
        self.stake_outputs_wanted.set(size.to_sat(), wanted as i64);
        self.monitor.show("seeds", serde_json::json!([StakeOutputCount { size, left, wanted }]));
    }
}
