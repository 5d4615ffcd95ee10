//! A payment on Keelchain as every transaction that was signed for it, and where it stands.
//!
//! A signed transaction can't be called back: whoever kept it can have it mined for as long as its
//! coins are unspent. So each replacement, and each cancellation, spends a coin that all the earlier
//! versions spend. At most one is ever mined, and a buried spend of such a coin settles them all.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Script, Transaction, TxOut, Txid};
use keel_client::Client;
use serde::{Deserialize, Serialize};
use tx_graph::Coin;

use crate::{Error, markers, paying};

/// The versions of one payment, oldest first. There is always one.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Versions(Vec<Transaction>);

/// Where a payment stands on Keelchain.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Standing {
    /// Nothing spends its coins.
    Dropped,
    /// A reorg has undone all of its coins, so nothing can spend them until they return.
    Undone,
    /// `txid` spends its coins, and `pays` its payees or doesn't.
    Spent { txid: Txid, pays: bool, depth: Depth },
}

/// How far a transaction has come.
#[derive(Clone, Copy, PartialEq, PartialOrd, Eq, Ord)]
pub(crate) enum Depth {
    Waiting,
    Mined,
    Buried,
}

impl Versions {
    pub(crate) fn new(first: Transaction) -> Self {
        Self(vec![first])
    }

    /// Adds a transaction that [spends a shared coin](Self::conflicts_with).
    pub(crate) fn push(&mut self, version: Transaction) {
        assert!(self.conflicts_with(&version), "two versions of a payment could both be mined");
        self.0.push(version);
    }

    /// The first version's txid, by which a payment is known.
    pub(crate) fn id(&self) -> Txid {
        self.0[0].compute_txid()
    }

    /// The marker of its `--id`, which every version carries.
    pub(crate) fn marker(&self) -> Option<&TxOut> {
        markers::carried_by(&self.0[0])
    }

    pub(crate) fn last(&self) -> &Transaction {
        &self.0[self.0.len() - 1]
    }

    pub(crate) fn txids(&self) -> impl Iterator<Item = Txid> {
        self.0.iter().map(Transaction::compute_txid)
    }

    pub(crate) fn get(&self, txid: Txid) -> Option<&Transaction> {
        self.0.iter().find(|it| it.compute_txid() == txid)
    }

    /// The coins that any version spends. No other payment may take them.
    pub(crate) fn coins(&self) -> impl Iterator<Item = OutPoint> {
        self.0.iter().flat_map(coins_of)
    }

    /// The coins that every version spends.
    fn shared(&self) -> Vec<OutPoint> {
        let others = Vec::from_iter(self.0.iter().map(|it| BTreeSet::from_iter(coins_of(it))));
        coins_of(&self.0[0]).filter(|coin| others.iter().all(|it| it.contains(coin))).collect()
    }

    /// Whether no version could be mined beside `other`.
    pub(crate) fn conflicts_with(&self, other: &Transaction) -> bool {
        let shared = self.shared();
        coins_of(other).any(|coin| shared.contains(&coin))
    }

    /// What the newest version that isn't a cancellation pays. `own` is the wallet's script.
    pub(crate) fn payments(&self, own: &Script) -> Vec<TxOut> {
        payments_of(self.0.iter().rfind(|it| self.pays(it, own)).unwrap_or(&self.0[0]), own)
    }

    /// Whether a version pays the payees, as a cancellation doesn't.
    pub(crate) fn pays(&self, version: &Transaction, own: &Script) -> bool {
        let is_paid =
            |to: &TxOut| version.output.iter().any(|it| it.script_pubkey == to.script_pubkey);
        payments_of(&self.0[0], own).iter().all(is_paid)
    }

    pub(crate) fn is_cancelled(&self, own: &Script) -> bool {
        !self.pays(self.last(), own)
    }

    /// The wallet's own shared coins that still exist, in a block or in the mempool.
    pub(crate) async fn funding(
        &self,
        keelchain: &Client,
        own: &Script,
    ) -> Result<Vec<Coin>, Error> {
        let (shared, mut parents) = (self.shared(), BTreeMap::new());
        for txid in BTreeSet::from_iter(shared.iter().map(|coin| coin.txid)) {
            parents.insert(txid, keelchain.transaction(txid).await?);
        }
        let coin = |outpoint: OutPoint| {
            let parent = &parents[&outpoint.txid].as_ref()?.transaction;
            let output = parent.output.get(outpoint.vout as usize)?;
            (output.script_pubkey == *own).then_some(Coin { outpoint, value: output.value })
        };
        Ok(shared.into_iter().filter_map(coin).collect())
    }

    pub(crate) async fn standing(
        &self,
        keelchain: &Client,
        own: &Script,
        burial_blocks: u32,
    ) -> Result<Standing, Error> {
        let spenders = paying::spenders(keelchain, &self.shared()).await?.into_iter().flatten();
        let Some(spender) = spenders.max_by_key(|it| it.block.is_some()) else {
            let has_coins = !self.funding(keelchain, own).await?.is_empty();
            return Ok(if has_coins { Standing::Dropped } else { Standing::Undone });
        };
        let (txid, found) = (spender.txid, keelchain.transaction(spender.txid).await?);
        let depth = match found.as_ref().map_or(0, |it| it.confirmations) {
            0 => Depth::Waiting,
            blocks if blocks < burial_blocks => Depth::Mined,
            _ => Depth::Buried,
        };
        let pays = match self.get(txid) {
            Some(version) => self.pays(version, own),
            // An outside wallet that raises a fee may put the outputs in any order.
            None => found.is_some_and(|it| {
                let outputs = &it.transaction.output;
                let has = |paid: &TxOut| outputs.contains(paid);
                match self.marker() {
                    Some(marker) => has(marker) && self.pays(&it.transaction, own),
                    None => {
                        markers::carried_by(&it.transaction).is_none()
                            && self.payments(own).iter().all(has)
                    }
                }
            }),
        };
        Ok(Standing::Spent { txid, pays, depth })
    }
}

pub(crate) fn coins_of(transaction: &Transaction) -> impl Iterator<Item = OutPoint> {
    transaction.input.iter().map(|input| input.previous_output)
}

/// The outputs that are neither change nor a marker. A payment to the wallet's `own` script has its
/// amount first.
pub(crate) fn payments_of(transaction: &Transaction, own: &Script) -> Vec<TxOut> {
    let marker = markers::carried_by(transaction);
    let outputs = transaction.output.iter().filter(|it| Some(*it) != marker).cloned();
    let to_others = Vec::from_iter(outputs.clone().filter(|it| it.script_pubkey != *own));
    if to_others.is_empty() { outputs.take(1).collect() } else { to_others }
}
