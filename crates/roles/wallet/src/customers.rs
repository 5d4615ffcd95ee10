//! Watch-only deposit addresses: one for each of a business's customers, with no secret key.
//!
//! All of them credit one account, and each has a refund key of its own, which tells whose a
//! deposit is. See `journal/watch-only.md`.

use std::{collections::HashMap, ops::Range};

use bitcoin::{Amount, FeeRate, Psbt, ScriptBuf, secp256k1::rand};
use futures::{StreamExt, TryStreamExt, stream};
use params::{KeelHeight, Params};
use quay_state::{
    AccountId, AccountKey, Action, Blob,
    bridge::{AddressId, BridgeAction, LabelledOpening},
    keys,
};
use rayon::prelude::*;
use tx_graph::{Coin, DepositTerms, Refund, RosterAnnouncement, RosterId};

use crate::{Bridge, DepositAddress, Descriptor, Error, deposits::SCRIPTS_A_SCAN};

/// Addresses are read, and then opened, this many at a time.
const ADDRESSES_A_BATCH: usize = 256;
/// Together they are about as many as one Quay block opens.
const BATCHES_IN_FLIGHT: usize = 8;

/// All that is needed to derive an account's numbered addresses. None of it can spend.
#[derive(Clone, Debug)]
pub struct Customers {
    account: AccountId,
    descriptor: Descriptor,
    fast: bool,
}

/// A mined payment to a customer's address that nothing has spent.
#[derive(Clone, Copy, Debug)]
pub struct StrayPayment {
    /// The customer's number.
    pub index: u32,
    /// The payment.
    pub coin: Coin,
    /// The Keelchain height from which it can be refunded.
    pub refund_height: KeelHeight,
    roster: RosterAnnouncement,
}

/// Which addresses an opening may label.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Labelling {
    /// Any that has no label.
    Always,
    /// Only one that nobody has opened. Of two callers that race for an address, one labels it.
    IfClosed,
}

/// What Quay has of an address.
#[derive(Clone, Copy)]
struct Standing {
    is_open: bool,
    /// Whether it is closed, or soon could be.
    is_due: bool,
    has_label: bool,
}

impl Customers {
    /// Customers' numbers are below this, as are those of a descriptor's keys.
    pub const INDEX_END: u32 = 1 << 31;
    /// The wallet service keeps open each multiple of this that is below a number it has given.
    pub const GAP_MAX: u32 = 1_000;

    /// The wallet that `descriptor` describes has the refund keys.
    pub fn new(account: AccountId, descriptor: Descriptor) -> Result<Self, Error> {
        descriptor.key_at(0).ok_or(Error::NoWildcard)?;
        Ok(Self { account, descriptor, fast: false })
    }

    /// The same customers, with the addresses whose deposits a lender may advance if `fast`.
    pub fn with_speed(&self, fast: bool) -> Self {
        Self { fast, ..self.clone() }
    }

    /// What a customer's addresses commit to.
    ///
    /// # Panics
    /// Unless `index` is below [`Self::INDEX_END`].
    pub fn terms(&self, index: u32) -> DepositTerms {
        let refund_key = self.descriptor.key_at(index).expect("the index is below 2^31");
        DepositTerms { fast: self.fast, ..DepositTerms::new(self.account.0, refund_key) }
    }

    /// The wallet whose first key is at `path` below the parent of customers' keys. A customer's path
    /// is its number alone.
    pub fn signer_at(&self, path: &[u32]) -> Result<Descriptor, Error> {
        self.descriptor.at(path).ok_or(Error::NoWildcard)
    }

    /// A Refund for the descriptor's wallet to sign, which finds the customer's key by its path.
    pub fn refund(
        &self,
        stray: &StrayPayment,
        (destination, fee_rate): (ScriptBuf, FeeRate),
        params: &Params,
    ) -> Result<Psbt, Error> {
        let signer = self.signer_at(&[stray.index])?;
        let refund =
            Refund { deposit: stray.coin, terms: self.terms(stray.index), destination, fee_rate };
        Ok(signer.psbt(&refund.draft_by(stray.roster, params)?))
    }

    /// Works on every customer's terms, on all cores.
    async fn map<T: Send + 'static>(
        &self,
        indexes: Vec<u32>,
        work: impl Fn(DepositTerms) -> T + Send + Sync + 'static,
    ) -> Vec<T> {
        let customers = self.clone();
        let all = move || indexes.into_par_iter().map(|it| work(customers.terms(it))).collect();
        tokio::task::spawn_blocking(all).await.expect("the indexes are below 2^31")
    }
}

impl Bridge {
    /// These customers' addresses under a roster, in order. Show none until it is
    /// [open](Self::open_all).
    pub async fn customer_addresses(
        &self,
        customers: &Customers,
        roster: RosterId,
        indexes: impl IntoIterator<Item = u32, IntoIter: ExactSizeIterator>,
    ) -> Result<Vec<DepositAddress>, Error> {
        let indexes = indexes.into_iter();
        self.check_address_count(indexes.len())?;
        let context = self.roster(roster).await?.context()?.clone();
        Ok(customers
            .map(indexes.collect(), move |terms| DepositAddress::new(roster, &context, terms))
            .await)
    }

    /// Opens those of `addresses` that are closed, and renews those that soon could be. Quay then
    /// finds earlier payments too, unless they can be refunded already. Returns how many needed it.
    pub async fn open_all(&self, addresses: &[DepositAddress]) -> Result<usize, Error> {
        self.open_by(addresses, false, |nth, row| row.is_due.then(|| addresses[nth].opening()))
            .await
    }

    /// As [`Self::open_all`], and leaves each address's `label` on Quay, unless it has one. `label` is
    /// given a place in `addresses`.
    pub async fn open_labelled(
        &self,
        addresses: &[DepositAddress],
        label: impl Fn(usize) -> Blob,
        labelling: Labelling,
    ) -> Result<usize, Error> {
        let only_if_closed = labelling == Labelling::IfClosed;
        let opening = |nth: usize, row: Standing| {
            let DepositAddress { roster, terms, .. } = addresses[nth];
            let (account, refund_key) = (AccountId(terms.account), terms.refund_key);
            let is_wanted =
                if only_if_closed { !row.is_open } else { row.is_due || !row.has_label };
            is_wanted.then(|| {
                let label = label(nth);
                let opening =
                    LabelledOpening { account, roster, refund_key, label, only_if_closed };
                BridgeAction::OpenLabelledAddress(opening.into()).into()
            })
        };
        self.open_by(addresses, !only_if_closed, opening).await
    }

    /// Sends the `opening` that each address needs, if any, and returns how many it sent.
    async fn open_by(
        &self,
        addresses: &[DepositAddress],
        reads_labels: bool,
        opening: impl Fn(usize, Standing) -> Option<Action>,
    ) -> Result<usize, Error> {
        self.check_address_count(addresses.len())?;
        if addresses.is_empty() {
            return Ok(0);
        }
        let (signer, opening) =
            (&self.quay.signer(AccountKey::from_seed(rand::random())), &opening);
        let opened =
            self.quay.read(&keys::counters(&())).await?.value.unwrap_or_default().addresses;
        let open_batch = |first: usize| async move {
            let batch = &addresses[first..addresses.len().min(first + ADDRESSES_A_BATCH)];
            let ids = Vec::from_iter(
                batch.iter().map(|address| AddressId::of(address.roster, &address.terms)),
            );
            let rows =
                self.quay.read_many(&Vec::from_iter(ids.iter().map(keys::addresses))).await?.value;
            let labels = match reads_labels {
                true => {
                    self.quay
                        .read_many(&Vec::from_iter(ids.iter().map(keys::address_labels)))
                        .await?
                        .value
                }
                false => vec![None; ids.len()],
            };
            let mut openings = Vec::new();
            for (nth, (row, label)) in (first..).zip(rows.into_iter().zip(labels)) {
                let (is_open, has_label) = (row.is_some(), label.is_some());
                let is_due = row.is_none_or(|row| row.is_renewable(opened, self.settings()));
                if let Some(action) = opening(nth, Standing { is_open, is_due, has_label }) {
                    openings.push(self.send_opening(signer.sign(Amount::ZERO, action)));
                }
            }
            Ok(futures::future::try_join_all(openings).await?.len())
        };
        let batches = stream::iter((0..addresses.len()).step_by(ADDRESSES_A_BATCH)).map(open_batch);
        batches
            .buffer_unordered(BATCHES_IN_FLIGHT)
            .try_fold(0, |sum, it| async move { Ok(sum + it) })
            .await
    }

    /// Whether any of these customers has an open address, under any roster.
    async fn is_any_open(&self, customers: &Customers, indexes: &[u32]) -> Result<bool, Error> {
        for roster in (0..=self.current_roster().await?.0).map(RosterId) {
            let id = |index| AddressId::of(roster, &customers.terms(index));
            let keys = Vec::from_iter(indexes.iter().map(|it| keys::addresses(&id(*it))));
            if self.quay.read_many(&keys).await?.value.iter().any(Option::is_some) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A number above those of all the customers that a wallet service has given an address.
    pub async fn customers_end(&self, customers: &Customers) -> Result<u32, Error> {
        let mut end = 1u32;
        loop {
            let next = (end + 1).next_multiple_of(Customers::GAP_MAX);
            if !self.is_any_open(customers, &[end, next]).await? {
                return Ok(end);
            }
            end = next;
        }
    }

    /// Opening more would close the first of them.
    fn check_address_count(&self, count: usize) -> Result<(), Error> {
        let most = self.settings().addresses_max / 2;
        (count as u64 <= most).then_some(()).ok_or(Error::TooManyAddresses(most))
    }

    /// The payments that wait at these customers' addresses under one roster. It needs no Quay.
    pub async fn stray_payments(
        &self,
        customers: &Customers,
        roster: RosterAnnouncement,
        indexes: Range<u32>,
    ) -> Result<Vec<StrayPayment>, Error> {
        self.check_address_count(indexes.len())?;
        let params = self.settings().params.clone();
        let refund_blocks = params.refund_blocks;
        let scripts =
            customers.map(indexes.clone().collect(), move |it| roster.address(&params, &it)).await;
        let (index_of, mut strays) =
            (HashMap::<_, _>::from_iter(scripts.iter().zip(indexes)), Vec::new());
        for scripts in scripts.chunks(SCRIPTS_A_SCAN) {
            strays.extend(self.keelchain.scan(scripts).await?.unspents.iter().filter_map(|it| {
                Some(StrayPayment {
                    index: *index_of.get(&it.output.script_pubkey)?,
                    coin: Coin { outpoint: it.outpoint, value: it.output.value },
                    refund_height: KeelHeight(it.height) + (refund_blocks - 1),
                    roster,
                })
            }));
        }
        Ok(strays)
    }

    /// Opens the addresses that customers have paid under rosters other than `current`. Keeping all
    /// of those open would fill Quay's list, once for each change of operators.
    pub async fn open_paid_addresses(
        &self,
        customers: &Customers,
        current: RosterId,
        indexes: Range<u32>,
    ) -> Result<usize, Error> {
        let mut seen = vec![RosterAnnouncement::of(self.roster(current).await?.context()?)];
        let mut paid = Vec::new();
        for id in (0..=self.current_roster().await?.0).rev().map(RosterId) {
            let version = self.roster(id).await?;
            let Ok(context) = version.context() else { continue };
            let roster = RosterAnnouncement::of(context);
            if !seen.contains(&roster) {
                seen.push(roster);
                let strays = self.stray_payments(customers, roster, indexes.clone()).await?;
                paid.extend(
                    strays
                        .iter()
                        .map(|it| DepositAddress::new(id, context, customers.terms(it.index))),
                );
            }
        }
        self.open_all(&paid).await
    }
}
