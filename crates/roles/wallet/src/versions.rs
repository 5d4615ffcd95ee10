//! A payment on Keelchain as every transaction that was signed for it, and where it stands.
//!
//! A signed transaction can't be called back: whoever kept it can have it mined for as long as its
//! coins are unspent. So each replacement, and each cancellation, spends a coin that all the earlier
//! versions spend. At most one is ever mined, and a buried spend of such a coin settles them all.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Transaction, TxOut, Txid};
use keel_client::Client;
use serde::{Deserialize, Serialize};

use crate::{Error, Keychain, Place, keychain::OwnCoin, markers, paying};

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
    /// `txid` is all that can be mined of it, or in its place.
    Spent { txid: Txid, effect: Effect, depth: Depth },
}

/// What a transaction does to a payment.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Effect {
    /// It makes the payment, whichever program signed it.
    Pays,
    /// It sends the coins back to the wallet.
    Cancels,
    /// It is another payment.
    Displaces,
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

    /// The payment's [marker](markers), if an earlier release made it with an `--id`.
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

    /// What the newest version that isn't a cancellation pays.
    pub(crate) fn payments(&self, own: &Keychain) -> Vec<TxOut> {
        payments_of(self.0.iter().rfind(|it| self.pays(it, own)).unwrap_or(&self.0[0]), own)
    }

    /// Whether a version pays the payees, as a cancellation doesn't.
    pub(crate) fn pays(&self, version: &Transaction, own: &Keychain) -> bool {
        let is_paid =
            |to: &TxOut| version.output.iter().any(|it| it.script_pubkey == to.script_pubkey);
        payments_of(&self.0[0], own).iter().all(is_paid)
    }

    pub(crate) fn is_cancelled(&self, own: &Keychain) -> bool {
        !self.pays(self.last(), own)
    }

    /// Where its newest version sends coins back to the wallet, as change or by cancelling.
    pub(crate) fn change(&self, own: &Keychain) -> Option<Place> {
        let (paid, last) = (self.payments(own), self.last().output.last()?);
        let is_payee = paid.iter().any(|output| output.script_pubkey == last.script_pubkey);
        own.place_of(&last.script_pubkey).filter(|_| !is_payee)
    }

    /// The wallet's own shared coins that still exist, in a block or in the mempool.
    pub(crate) async fn funding(
        &self,
        keelchain: &Client,
        own: &Keychain,
    ) -> Result<Vec<OwnCoin>, Error> {
        let (shared, mut parents) = (self.shared(), BTreeMap::new());
        for txid in BTreeSet::from_iter(shared.iter().map(|coin| coin.txid)) {
            parents.insert(txid, keelchain.transaction(txid).await?);
        }
        let coin = |outpoint: OutPoint| {
            let parent = &parents[&outpoint.txid].as_ref()?.transaction;
            let output = parent.output.get(outpoint.vout as usize)?;
            own.own_coin(outpoint, output)
        };
        Ok(shared.into_iter().filter_map(coin).collect())
    }

    /// Whether a reorg has undone any of its shared coins.
    pub(crate) async fn lacks_a_coin(&self, keelchain: &Client) -> Result<bool, Error> {
        for txid in BTreeSet::from_iter(self.shared().iter().map(|coin| coin.txid)) {
            if keelchain.transaction(txid).await?.is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The verdict on it. All that is said of a payment, or done to it, follows from this.
    ///
    /// `earlier` are the wallet's buried payments, which are no versions of this one, however equal.
    pub(crate) async fn standing(
        &self,
        keelchain: &Client,
        (own, earlier): (&Keychain, &[Txid]),
        burial_blocks: u32,
    ) -> Result<Standing, Error> {
        let spenders = paying::spenders(keelchain, &self.shared()).await?.into_iter().flatten();
        let spender = match spenders.max_by_key(|it| it.block.is_some()) {
            Some(spender) => Some((spender.txid, keelchain.transaction(spender.txid).await?)),
            None => None,
        };
        let depth_of = |confirmations| match confirmations {
            0 => Depth::Waiting,
            blocks if blocks < burial_blocks => Depth::Mined,
            _ => Depth::Buried,
        };
        let standing = match spender {
            Some((txid, found)) => {
                let effect = match (self.get(txid), &found) {
                    (Some(version), _) => self.effect_of(version, own),
                    (None, Some(it)) if !earlier.contains(&txid) => {
                        self.effect_of(&it.transaction, own)
                    }
                    (None, Some(_)) => Effect::Displaces,
                    (None, None) => return Err(Error::ChainChanging),
                };
                Standing::Spent {
                    txid,
                    effect,
                    depth: depth_of(found.map_or(0, |it| it.confirmations)),
                }
            }
            None if self.funding(keelchain, own).await?.is_empty() => Standing::Undone,
            None => Standing::Dropped,
        };
        // Another copy may have paid its `--id` from other coins. Until something spends its own, it
        // can still be mined beside that, and so stays dropped.
        if let Some(marker) = self.marker()
            && let Standing::Spent { effect: Effect::Cancels | Effect::Displaces, depth, .. } =
                standing
            && let Some(found) = markers::find(keelchain, own, marker).await?
            && self.effect_of(&found.transaction, own) == Effect::Pays
        {
            let (txid, depth) =
                (found.transaction.compute_txid(), depth.min(depth_of(found.confirmations)));
            return Ok(Standing::Spent { txid, effect: Effect::Pays, depth });
        }
        Ok(standing)
    }

    /// What a transaction does to it, given that it spends one of its coins or has its marker.
    fn effect_of(&self, other: &Transaction, own: &Keychain) -> Effect {
        let is_own = self.get(other.compute_txid()).is_some();
        let other_marker = markers::carried_by(other);
        if other_marker.is_some_and(|marker| Some(marker) != self.marker()) && !is_own {
            return Effect::Displaces;
        }
        // An outside wallet that raises a fee may put the outputs in any order.
        let pays_as_much =
            self.0.iter().filter(|it| self.pays(it, own)).any(|version| {
                payments_of(version, own).iter().all(|it| other.output.contains(it))
            });
        // Or the fee may have come out of the amount, where no change was left for it.
        let coins = BTreeSet::from_iter(coins_of(other));
        let outputs = Vec::from_iter(other.output.iter().filter(|it| Some(*it) != other_marker));
        let pays_less = self.shared().iter().all(|it| coins.contains(it))
            && matches!((&outputs[..], &self.payments(own)[..]),
                ([rest], [asked]) if rest.value < asked.value);
        if self.pays(other, own) && (is_own || pays_as_much || pays_less) {
            Effect::Pays
        } else if outputs.iter().all(|it| own.has(&it.script_pubkey)) {
            Effect::Cancels
        } else {
            Effect::Displaces
        }
    }
}

pub(crate) fn coins_of(transaction: &Transaction) -> impl Iterator<Item = OutPoint> {
    transaction.input.iter().map(|input| input.previous_output)
}

/// The outputs that are neither change nor a marker. A payment to the wallet itself has its
/// amount first.
pub(crate) fn payments_of(transaction: &Transaction, own: &Keychain) -> Vec<TxOut> {
    let marker = markers::carried_by(transaction);
    let outputs = transaction.output.iter().filter(|it| Some(*it) != marker).cloned();
    let to_others = Vec::from_iter(outputs.clone().filter(|it| !own.has(&it.script_pubkey)));
    if to_others.is_empty() { outputs.take(1).collect() } else { to_others }
}
