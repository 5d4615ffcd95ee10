//! Pricing, signing and sending children, within a limit that the user has agreed to.
//!
//! A txid proves neither a witness nor so a size, and nothing proves what Keelchain's node says of
//! its mempool. So the limit rests on neither: it counts the fees of the children that were signed.

use std::{cmp::Reverse, collections::BTreeMap};

use bitcoin::{Amount, FeeRate, OutPoint, Transaction, Txid};
use keel_client::{Client, MempoolEntry, Refusal};
use params::fee_at;
use tx_graph::{Bump, Draft, output::anchor};

use crate::{Error, Keys, keychain::OwnCoin, paying::rate_above};

/// One run pays for this much at most: the largest parked Payout with its child, which is 11,000,
/// and then a few lots' Escapes.
const LIMIT_VBYTES: u64 = 20_000;
/// A sequencer's key and signature in a witness.
const WITNESS_BYTES_A_SEQUENCER: usize = 100;
/// The rest of a witness: the covenant's signature, the script's other terms and its Merkle path.
const WITNESS_BYTES_BESIDES: usize = 500;

/// A child that Keelchain took.
#[derive(Debug)]
pub struct Added {
    /// The transaction that it carries.
    pub parent: Txid,
    /// What it costs the user if it is mined.
    pub fee: Amount,
}

/// The user's Keelchain coins, as far as they may go on fees.
pub struct Purse {
    keelchain: Client,
    keys: Keys,
    fee_rate: FeeRate,
    witness_bytes_max: usize,
    /// The dearest child that was signed, by its parent's first input. Only one of those can be
    /// mined. A refused child counts, since the node may have kept it.
    signed: BTreeMap<OutPoint, Amount>,
}

/// One copy of a transaction whose inputs are all confirmed and unspent, and its fee.
struct Parent {
    transaction: Transaction,
    fee: Amount,
}

impl Purse {
    /// One that pays `fee_rate`, for transactions that a quorum of so many sequencers seal.
    pub fn new(keelchain: Client, keys: Keys, fee_rate: FeeRate, sequencers: usize) -> Self {
        let witness_bytes_max = sequencers * WITNESS_BYTES_A_SEQUENCER + WITNESS_BYTES_BESIDES;
        Self { keelchain, keys, fee_rate, witness_bytes_max, signed: BTreeMap::new() }
    }

    /// The most that all of its children can cost together.
    pub fn limit(&self) -> Amount {
        fee_at(self.fee_rate, LIMIT_VBYTES)
    }

    /// Raises the next transaction of each path. Paths may be copies or rivals of each other.
    pub async fn raise(
        &mut self,
        paths: Vec<Vec<Transaction>>,
    ) -> Result<Vec<Result<Added, Error>>, Error> {
        let mut rivals = BTreeMap::<OutPoint, Vec<Parent>>::new();
        for path in paths {
            if let Some(next) = self.next_of(path).await?.filter(|it| self.fits(&it.transaction)) {
                rivals.entry(next.first_input()).or_default().push(next);
            }
        }
        let mut outcomes = Vec::new();
        for mut parents in rivals.into_values() {
            // The dearest Void needs the least from the user, and so does the smallest copy.
            parents.sort_by_key(|it| (Reverse(it.fee), it.transaction.vsize()));
            let mut outcome = Ok(None);
            for parent in parents {
                outcome = self.raise_one(parent).await;
                if !outcome.as_ref().is_err_and(is_bad_copy) {
                    break;
                }
            }
            outcomes.extend(outcome.transpose());
        }
        Ok(outcomes)
    }

    /// Whether its witnesses are no larger than those of Quay's transactions can be.
    fn fits(&self, transaction: &Transaction) -> bool {
        transaction.input.iter().all(|input| input.witness.size() <= self.witness_bytes_max)
    }

    /// The transaction of `path` that could be mined next.
    async fn next_of(&self, path: Vec<Transaction>) -> Result<Option<Parent>, Error> {
        for transaction in path {
            let spent = Vec::from_iter(transaction.input.iter().map(|it| it.previous_output));
            let coins = self.keelchain.coins(&spent, false).await?;
            let add = |sum: Amount, coin: Option<Amount>| sum.checked_add(coin?);
            let held =
                coins.into_iter().map(|it| Some(it?.output.value)).try_fold(Amount::ZERO, add);
            let paid = transaction.output.iter().map(|output| output.value).sum();
            if let Some(fee) = held.and_then(|held| held.checked_sub(paid)) {
                return Ok(Some(Parent { transaction, fee }));
            }
        }
        Ok(None)
    }

    /// Adds nothing if whatever spends the parent's first input pays the rate already. Another
    /// user's child, another Void or a Payout all end the wait as well.
    async fn raise_one(&mut self, mut parent: Parent) -> Result<Option<Added>, Error> {
        let txid = parent.transaction.compute_txid();
        let spender = self.keelchain.spenders(&[parent.first_input()]).await?.pop().flatten();
        let mut waiting = None;
        if let Some(spender) = spender {
            waiting = self.keelchain.mempool_entry(spender.txid).await?;
            if waiting.as_ref().is_none_or(|it| pays(it, self.fee_rate)) {
                return Ok(None);
            }
            if spender.txid == txid {
                // The node would ignore the listed witness, and so never find it false.
                let held = self.keelchain.transaction(txid).await?.map(|it| it.transaction);
                let held = held.filter(|it| it.compute_txid() == txid && self.fits(it));
                parent.transaction = held.unwrap_or(parent.transaction);
            }
        }
        let replaced = waiting.as_ref().map_or(Amount::ZERO, |it| it.descendant_fee);
        let vbytes = parent.transaction.vsize() as u64;
        if parent.fee >= fee_at(self.fee_rate.max(rate_above(replaced, vbytes)), vbytes) {
            self.keelchain.send(&parent.transaction).await?;
            return Ok(None);
        }
        // Quay itself raises a Void that has no anchor.
        if anchor::spend(&parent.transaction).is_none() {
            return Ok(None);
        }
        let coins = self.coins(&waiting.map(|it| it.children).unwrap_or_default()).await?;
        let draft = self.draft(&parent, replaced, &coins)?;
        let fee = draft.fee();
        self.charge(parent.first_input(), fee)?;
        let child = self.keys.sign(draft)?;
        self.keelchain.send_package(&[parent.transaction, child]).await?;
        Ok(Some(Added { parent: txid, fee }))
    }

    /// The confirmed coins that are free. Those of a child that is to be `replaced` come first.
    async fn coins(&self, replaced: &[Txid]) -> Result<Vec<OwnCoin>, Error> {
        let keychain = self.keys.keychain();
        let coins = self.keelchain.scan(&keychain.scripts()).await?.unspents;
        let outpoints = Vec::from_iter(coins.iter().map(|it| it.outpoint));
        let spenders = self.keelchain.spenders(&outpoints).await?;
        let mut free = Vec::from_iter(coins.iter().zip(spenders));
        free.retain(|(_, by)| by.as_ref().is_none_or(|by| replaced.contains(&by.txid)));
        free.sort_by_key(|(it, by)| (by.is_none(), Reverse(it.output.value), it.outpoint));
        Ok(free
            .iter()
            .filter_map(|(coin, _)| keychain.own_coin(coin.outpoint, &coin.output))
            .collect())
    }

    /// A child that brings `parent` to the rate, and with it pays more than the `replaced` fees.
    /// Quay shows whose reclaim the parent is, so the change goes to the first address.
    fn draft(&self, parent: &Parent, replaced: Amount, coins: &[OwnCoin]) -> Result<Draft, Error> {
        let Parent { transaction, fee: parent_fee } = parent;
        let (wallet, vbytes) = (self.keys.output(), transaction.vsize() as u64);
        // A child must pay a higher rate than its parent, to be let in with it.
        let least = self.fee_rate.max(rate_above(*parent_fee, vbytes));
        for count in 1..=coins.len() {
            let at = |fee_rate| {
                let funding = coins[..count].iter().map(|own| own.coin).collect();
                Bump { parent: transaction, parent_fee: *parent_fee, funding, fee_rate }
                    .draft(&wallet)
            };
            let outbid = |it: Draft| at(least.max(rate_above(replaced, vbytes + it.vbytes())));
            match at(least).and_then(outbid) {
                Err(tx_graph::Error::InsufficientFunds { .. } | tx_graph::Error::Dust { .. }) => {}
                draft => return self.with_own_inputs(&draft?, transaction, &coins[..count]),
            }
        }
        let held = coins.iter().map(|own| own.coin.value).sum();
        Err(Error::TooFewCoins { held, needed: fee_at(least, vbytes).max(replaced) })
    }

    /// A child that was priced as if the first address held its `funding`, with each coin's own key.
    fn with_own_inputs(
        &self,
        priced: &Draft,
        parent: &Transaction,
        funding: &[OwnCoin],
    ) -> Result<Draft, Error> {
        let (Transaction { version, lock_time, output, .. }, keychain) =
            (priced.unsigned().clone(), self.keys.keychain());
        let inputs =
            anchor::spend(parent).into_iter().chain(funding.iter().map(|own| keychain.spend(own)));
        Ok(Draft::new(version, lock_time, inputs.collect(), output)?)
    }

    /// Counts a child against the limit, before it is signed.
    fn charge(&mut self, contested: OutPoint, fee: Amount) -> Result<(), Error> {
        let limit = self.limit();
        let others = self.signed.iter().filter(|(input, _)| **input != contested);
        let left = limit - others.map(|(_, fee)| *fee).sum();
        if fee > left {
            return Err(Error::OverLimit { fee, left, limit });
        }
        let dearest = self.signed.entry(contested).or_default();
        *dearest = fee.max(*dearest);
        Ok(())
    }
}

impl Parent {
    fn first_input(&self) -> OutPoint {
        self.transaction.input[0].previous_output
    }
}

/// Whether another copy of the transaction might be taken.
fn is_bad_copy(error: &Error) -> bool {
    let Error::Keelchain(error) = error else { return false };
    matches!(error.refusal(), Some(Refusal::Script | Refusal::Invalid))
}

/// Whether a miner gets `fee_rate` for a waiting transaction, with its children or without.
fn pays(entry: &MempoolEntry, fee_rate: FeeRate) -> bool {
    let children_vbytes = entry.descendant_vbytes.saturating_sub(entry.vbytes);
    let children_fee = entry.descendant_fee.checked_sub(entry.fee).unwrap_or_default();
    [(0, Amount::ZERO), (children_vbytes, children_fee)].into_iter().any(|(vbytes, fee)| {
        let due = fee_at(fee_rate, entry.ancestor_vbytes.saturating_add(vbytes));
        entry.ancestor_fee.checked_add(fee).is_some_and(|paid| paid >= due)
    })
}
