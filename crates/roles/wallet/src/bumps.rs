//! Adding to the fees of the timeout path, by CPFP from the user's own Keelchain coins.
//!
//! Quay pays for a Void from a baton and for an Escape from a stake output, and both are finite.
//! Sequencers hand out what they have sealed, and the wallet pays only for a transaction that Quay's
//! state names and that stands in the way of one of its own withdrawals.

use std::{cmp::Reverse, collections::BTreeMap};

use bitcoin::{Amount, FeeRate, OutPoint, Transaction, Txid, consensus};
use params::{fee_at, scale};
use quay_client::wire::Sealed;
use quay_state::{
    bridge::{Approval, BatchId, LotId, LotStatus, Payer, WithdrawalId, WithdrawalStatus},
    keys,
};
use tx_graph::{Bump, Coin, output::anchor};

use crate::{Bridge, Error, Keys};

/// The largest Payout, with the largest child. A Void must pay for as many bytes to replace one.
const PARKED_VBYTES: u64 = 11_000;
/// A child with one funding coin.
const CHILD_VBYTES: u64 = 150;

/// Raises what some withdrawals wait for to one fee rate.
pub(crate) struct Bumper {
    bridge: Bridge,
    withdrawals: Vec<WithdrawalId>,
    fee_rate: FeeRate,
    /// The lots whose Escapes it pays for: just enough to cover the withdrawals.
    lots: BTreeMap<LotId, Amount>,
}

/// A sealed transaction whose inputs are all confirmed and unspent, and its fee.
struct Parent {
    transaction: Transaction,
    fee: Amount,
}

impl Bumper {
    pub(crate) fn new(bridge: Bridge, withdrawals: Vec<WithdrawalId>, fee_rate: FeeRate) -> Self {
        Self { bridge, withdrawals, fee_rate, lots: BTreeMap::new() }
    }

    /// Sends a child for each transaction that is next and pays too little. Returns each
    /// parent's txid, or why it got no child. A repeat sends the same children, so it costs nothing.
    pub(crate) async fn bump(&mut self, keys: &Keys) -> Result<Vec<Result<Txid, Error>>, Error> {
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
        let mut parents = Vec::new();
        for Sealed { approval, transactions } in sealed {
            let decoded = transactions.iter().map(|bytes| consensus::deserialize(bytes).ok());
            let Some(path) = decoded.collect::<Option<Vec<Transaction>>>() else { continue };
            let Some(last) = last_of_chain(&path) else { continue };
            let is_awaited = match approval {
                Approval::Attempt { batch, .. } => {
                    path.len() == 1 && self.is_awaited_void((batch, last), &batches).await?
                }
                Approval::Escape { lot } => self.is_awaited_escape((lot, last), escaping).await?,
                _ => false,
            };
            if is_awaited {
                parents.extend(self.next_of(path).await?);
            }
        }
        // Of rival Voids, the dearest needs the least from the user.
        parents.sort_by_key(|parent| Reverse(parent.fee));
        let (mut spent, mut outcomes) = (Vec::new(), Vec::new());
        for parent in parents {
            let first = parent.transaction.input[0].previous_output;
            if !spent.contains(&first) {
                let outcome = self.send_child(keys, &parent).await.transpose();
                spent.extend(outcome.iter().flatten().map(|_| first));
                outcomes.extend(outcome);
            }
        }
        Ok(outcomes)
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

    /// Whether this is the Escape of a lot that is needed to pay `wanted`.
    async fn is_awaited_escape(
        &mut self,
        (id, txid): (LotId, Txid),
        wanted: Amount,
    ) -> Result<bool, Error> {
        let is_covered = self.lots.values().copied().sum::<Amount>() >= wanted;
        if wanted == Amount::ZERO || (is_covered && !self.lots.contains_key(&id)) {
            return Ok(false);
        }
        let lot = self.bridge.quay.read(&keys::lots(&id)).await?.value;
        let lot = lot
            .filter(|it| matches!(it.status, LotStatus::Escaping { escape, .. } if escape == txid));
        self.lots.extend(lot.iter().map(|it| (id, it.output.value)));
        Ok(lot.is_some())
    }

    /// The transaction of `path` that could be mined next.
    async fn next_of(&self, path: Vec<Transaction>) -> Result<Option<Parent>, Error> {
        for transaction in path {
            let spent = Vec::from_iter(transaction.input.iter().map(|it| it.previous_output));
            let coins = self.bridge.keelchain.coins(&spent, false).await?;
            let held: Option<Amount> = coins.into_iter().map(|it| Some(it?.output.value)).sum();
            let paid = transaction.output.iter().map(|output| output.value).sum();
            if let Some(fee) = held.and_then(|held| held.checked_sub(paid)) {
                return Ok(Some(Parent { transaction, fee }));
            }
        }
        Ok(None)
    }

    /// Returns the parent's txid if it needed a child, and Keelchain took the two.
    async fn send_child(&self, keys: &Keys, parent: &Parent) -> Result<Option<Txid>, Error> {
        let (keelchain, transaction) = (&self.bridge.keelchain, &parent.transaction);
        let (txid, vbytes) = (transaction.compute_txid(), transaction.vsize() as u64);
        let Some(vout) = transaction.output.iter().position(|it| *it == anchor::output()) else {
            return Ok(None);
        };
        let contested = [transaction.input[0].previous_output, OutPoint::new(txid, vout as u32)];
        let spenders = keelchain.spenders(&contested).await?;
        let [rival, earlier] = [0, 1].map(|nth| Some(spenders.get(nth)?.as_ref()?.txid));
        let replaced = if rival.is_some_and(|it| it != txid) { PARKED_VBYTES } else { 0 };
        let fee_rate = scale(self.fee_rate, 100 + 100 * replaced / (vbytes + CHILD_VBYTES));
        let needed = fee_at(fee_rate, vbytes);
        if parent.fee >= needed {
            return Ok(None);
        }
        let mut coins = keelchain.scan(&[keys.script()]).await?.unspents;
        coins.sort_by_key(|it| (Reverse(it.output.value), it.outpoint));
        let outpoints = Vec::from_iter(coins.iter().map(|it| it.outpoint));
        let spenders = keelchain.spenders(&outpoints).await?.into_iter().map(|it| Some(it?.txid));
        // The coins of an earlier child are free for the one that replaces it.
        let free = coins.iter().zip(spenders).filter(|(_, by)| by.is_none() || *by == earlier);
        let mut free = Vec::from_iter(free);
        free.sort_by_key(|(_, by)| by.is_none());
        let free =
            free.iter().map(|(it, _)| Coin { outpoint: it.outpoint, value: it.output.value });
        let (free, parent_fee) = (Vec::from_iter(free), parent.fee);
        for count in 1..=free.len() {
            let funding = free[..count].to_vec();
            let bump = Bump { parent: transaction, parent_fee, funding, fee_rate };
            let child = match bump.draft(&keys.output()) {
                Err(tx_graph::Error::InsufficientFunds { .. } | tx_graph::Error::Dust { .. }) => {
                    continue;
                }
                draft => draft?.sign(keys.keypair()?)?.finish()?,
            };
            return match keelchain.send_package(&[transaction.clone(), child]).await {
                Ok(()) => Ok(Some(txid)),
                // The child that it has pays at least as much.
                Err(_) if earlier.is_some() => Ok(None),
                Err(refusal) => Err(refusal.into()),
            };
        }
        let held = free.iter().map(|coin| coin.value).sum();
        Err(Error::TooFewCoins { held, needed })
    }
}

/// The last txid of `path`, if each of its transactions spends the one before. That txid then
/// vouches for them all.
fn last_of_chain(path: &[Transaction]) -> Option<Txid> {
    let spends = |pair: &[Transaction]| {
        pair[1].input.iter().any(|input| input.previous_output.txid == pair[0].compute_txid())
    };
    path.last().filter(|_| path.windows(2).all(spends)).map(Transaction::compute_txid)
}
