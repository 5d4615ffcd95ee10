//! What Quay proves of payouts' keys.

use std::collections::HashMap;

use bitcoin::Amount;
use quay_state::{AccountId, KeyUse, Network, PaymentKey};
use wallet::Bridge;

use super::{
    journal::Journal,
    order::{Order, canonical_key},
    record::Record,
};
use crate::history::ROWS_A_READ;

/// The rows of those of some keys that are paid or closed, by their canonical form.
#[derive(Default)]
pub(crate) struct KeyRows(HashMap<String, KeyUse>);

/// What Quay knows a payout's key by.
pub(super) fn on_quay(account: AccountId, key: &str) -> PaymentKey {
    PaymentKey::named(account, &canonical_key(key))
}

impl KeyRows {
    pub async fn read(
        bridge: &Bridge,
        account: AccountId,
        keys: &[String],
    ) -> anyhow::Result<Self> {
        let mut found = HashMap::new();
        for keys in keys.chunks(ROWS_A_READ) {
            let rows = Vec::from_iter(keys.iter().map(|it| on_quay(account, it).row(account)));
            let rows = keys.iter().zip(bridge.quay.read_many(&rows).await?.value);
            found.extend(rows.filter_map(|(key, row)| Some((canonical_key(key), row?))));
        }
        Ok(Self(found))
    }

    pub fn get(&self, key: &str) -> Option<KeyUse> {
        self.0.get(&canonical_key(key)).copied()
    }

    /// Whether something other than `order` was paid under `key`.
    pub fn is_taken(&self, key: &str, order: &Order, network: &Network) -> bool {
        matches!(self.get(key), Some(KeyUse::Paid { terms, .. }) if Some(terms) != order.terms(network))
    }

    /// Settles the payouts of these keys, all of which the journal must have.
    pub async fn settle(self, journal: &Journal, bridge: &Bridge) -> anyhow::Result<()> {
        self.settled(journal, bridge).await.map(drop)
    }

    pub(super) async fn settled(
        self,
        journal: &Journal,
        bridge: &Bridge,
    ) -> anyhow::Result<Vec<Record>> {
        if self.0.is_empty() {
            return Ok(Vec::new());
        }
        let (keys, bridge) = (Vec::from_iter(self.0.keys().cloned()), bridge.clone());
        let learnt = journal.update(keys, move |record, new_nonce| {
            record.reopen_unkeyed_failure(new_nonce);
            let (order, row) = (&record.payout.order, self.0[&canonical_key(&record.payout.key)]);
            let parts = bridge.settings().part_count(Amount::from_sat(order.amount));
            record.learn(row, order.terms(bridge.quay.network()), parts);
        });
        learnt.await
    }
}
