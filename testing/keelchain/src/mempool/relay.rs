//! The waiting transactions as other nodes are told of them.

use super::Mempool;
use super::policy::{MAX_PACKAGE_TRANSACTIONS, RELAY_UNITS_PER_VBYTE};
use crate::gossip::Relayed;

impl Mempool {
    /// The number of the last arrival.
    pub(crate) fn last_arrival(&self) -> u64 {
        self.arrivals
    }

    /// What came after the arrival `after` and still waits, in order, each with its number. A child
    /// brings the parents that pay a lower rate, since another mempool may have refused them alone.
    pub(crate) fn arrivals_after(&self, after: u64) -> impl Iterator<Item = (u64, Relayed)> {
        self.by_arrival.range(after.saturating_add(1)..).filter_map(|(arrival, txid)| {
            let child = &self.entries[txid].transaction;
            let own = self.bid(child);
            (own.fee_units >= own.due_at(RELAY_UNITS_PER_VBYTE)).then_some(())?;
            let parents = self.parents(child).into_iter().map(|txid| &self.entries[&txid]);
            let mut carried = Vec::from_iter(parents.filter(|parent| {
                let bid = self.bid(&parent.transaction);
                bid.fee_units * i128::from(own.vbytes) < own.fee_units * i128::from(bid.vbytes)
            }));
            carried.sort_unstable_by_key(|parent| parent.arrival);
            carried.truncate(MAX_PACKAGE_TRANSACTIONS - 1);
            let members = carried.into_iter().map(|parent| &parent.transaction).chain([child]);
            Some((*arrival, members.cloned().collect()))
        })
    }
}
