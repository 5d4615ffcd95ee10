//! Where an operator's money is, for `/metrics`.

use bitcoin::Amount;
use ledger::State;
use node::{Gauge, Monitor};

use crate::Operator;

pub(super) struct Gauges {
    balance: Gauge,
    coins: Gauge,
    credit: Gauge,
    receipts: Gauge,
    barred: Gauge,
}

impl Gauges {
    pub(super) fn new(monitor: &Monitor) -> Self {
        let gauge = |name, help| monitor.metrics().gauge(name, help);
        Self {
            balance: gauge("operator_balance_units", "What its confirmed coins hold"),
            coins: gauge("operator_coins", "How many confirmed coins it has"),
            credit: gauge("operator_credit_units", "Buried payouts that no buried Release covers"),
            receipts: gauge("operator_receipts", "How many receipts that credit is in"),
            barred: gauge("operator_barred", "1 while Quay approves no Payout of its"),
        }
    }

    pub(super) fn show(&self, operator: &Operator, state: &State) {
        let (id, wallet) = (operator.keys().id, operator.wallet());
        let credit: Amount = state.receipts_of(id).map(|(_, receipt)| receipt.credit).sum();
        self.balance.set(wallet.balance().to_sat() as i64);
        self.coins.set(wallet.coins().count() as i64);
        self.credit.set(credit.to_sat() as i64);
        self.receipts.set(state.receipts_of(id).count() as i64);
        let is_barred = state.operators.get(&id).is_some_and(|it| it.barred_until > state.tip());
        self.barred.set(is_barred.into());
    }
}
