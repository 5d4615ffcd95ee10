//! Adding to the fees of the timeout path, by CPFP from the user's own Keelchain coins.
//!
//! Quay pays for a Void from a baton and for an Escape from a stake output, and both are finite.
//! Sequencers hand out what they have sealed, and the wallet pays only for a transaction that Quay's
//! state names and that stands in the way of one of its own withdrawals.

mod purse;

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{Amount, Transaction, Txid, consensus};
use quay_client::wire::Sealed;
use quay_state::{
    bridge::{Approval, BatchId, LotId, LotStatus, Payer, WithdrawalId, WithdrawalStatus},
    keys,
};

use crate::{Bridge, Error};
pub use purse::{Added, Purse};

/// Raises what some withdrawals wait for to one fee rate.
pub(crate) struct Bumper {
    bridge: Bridge,
    withdrawals: Vec<WithdrawalId>,
    purse: Purse,
    /// The lots whose Escapes it pays for: just enough to cover the withdrawals.
    lots: Vec<LotId>,
}

impl Bumper {
    pub(crate) fn new(bridge: Bridge, withdrawals: Vec<WithdrawalId>, purse: Purse) -> Self {
        Self { bridge, withdrawals, purse, lots: Vec::new() }
    }

    /// Sends a child for each transaction that is next and pays too little. Returns what each
    /// got, or why it got nothing. A repeat costs nothing.
    pub(crate) async fn bump(&mut self) -> Result<Vec<Result<Added, Error>>, Error> {
        let (mut batches, mut escaping) = (Vec::new(), Amount::ZERO);
        for id in &self.withdrawals {
            let Some(row) = self.bridge.quay.read(&keys::withdrawals(id)).await?.value else {
                continue;
            };
            match row.status {
                WithdrawalStatus::Batched(batch) => batches.push(batch),
                WithdrawalStatus::Escaping => escaping += row.amount + row.fee,
                _ => {}
            }
        }
        let mut sealed = self.bridge.quay.sealed().await;
        sealed.sort();
        sealed.dedup();
        let (mut awaited, mut escapes) = (Vec::new(), Vec::new());
        for Sealed { approval, transactions } in sealed {
            let decoded = transactions.iter().map(|bytes| consensus::deserialize(bytes).ok());
            let Some(path) = decoded.collect::<Option<Vec<Transaction>>>() else { continue };
            let Some(last) = last_of_chain(&path) else { continue };
            match approval {
                Approval::Attempt { batch, .. }
                    if path.len() == 1 && self.is_awaited_void((batch, last), &batches).await? =>
                {
                    awaited.push(path);
                }
                Approval::Escape { lot } if escaping > Amount::ZERO => {
                    escapes.push(((lot, last), path));
                }
                _ => {}
            }
        }
        let listed = BTreeSet::from_iter(escapes.iter().map(|(id, _)| *id));
        let chosen = self.choose_escapes(&listed, escaping).await?;
        awaited.extend(escapes.into_iter().filter(|it| chosen.contains(&it.0)).map(|it| it.1));
        self.purse.raise(awaited).await
    }

    /// Whether this is a Void of one of `batches`, or of one ahead of it in its lane.
    async fn is_awaited_void(
        &self,
        (batch, txid): (BatchId, Txid),
        batches: &[BatchId],
    ) -> Result<bool, Error> {
        let quay = &self.bridge.quay;
        let Some(row) = quay.read(&keys::batches(&batch)).await?.value else { return Ok(false) };
        let lane = self.bridge.row(&keys::lanes(&row.lane), "lane").await?;
        let attempt = quay.read(&keys::attempts(&(batch, txid))).await?.value;
        Ok(lane.batches.iter().skip_while(|id| **id != batch).any(|id| batches.contains(id))
            && attempt.is_some_and(|it| matches!(it.payer, Payer::Nobody(_))))
    }

    /// The Escapes, as Quay names them, of the lots that are needed to pay `wanted`.
    async fn choose_escapes(
        &mut self,
        listed: &BTreeSet<(LotId, Txid)>,
        wanted: Amount,
    ) -> Result<Vec<(LotId, Txid)>, Error> {
        let (mut values, mut escapes) = (BTreeMap::new(), BTreeMap::new());
        for id in BTreeSet::from_iter(listed.iter().map(|it| it.0).chain(self.lots.clone())) {
            let Some(lot) = self.bridge.quay.read(&keys::lots(&id)).await?.value else { continue };
            if let LotStatus::Escaping { escape, .. } = lot.status {
                values.insert(id, lot.output.value);
                escapes.insert(id, escape);
            }
        }
        self.lots = cover(&self.lots, values, wanted);
        Ok(self.lots.iter().map(|id| (*id, escapes[id])).collect())
    }
}

/// Just enough of the `escaping` lots to pay `wanted`, the ones that were `chosen` before first. A
/// lot that no longer escapes covers nothing: it was vetoed, or its coins may have paid others.
pub fn cover(chosen: &[LotId], escaping: BTreeMap<LotId, Amount>, wanted: Amount) -> Vec<LotId> {
    let mut escaping = Vec::from_iter(escaping);
    escaping.sort_by_key(|(id, _)| !chosen.contains(id));
    let (mut lots, mut covered) = (Vec::new(), Amount::ZERO);
    for (id, value) in escaping {
        if covered < wanted {
            lots.push(id);
            covered += value;
        }
    }
    lots
}

/// The last txid of `path`, if each of its transactions spends the one before. That txid then
/// vouches for them all.
fn last_of_chain(path: &[Transaction]) -> Option<Txid> {
    let spends = |pair: &[Transaction]| {
        pair[1].input.iter().any(|input| input.previous_output.txid == pair[0].compute_txid())
    };
    path.last().filter(|_| path.windows(2).all(spends)).map(Transaction::compute_txid)
}
