//! Taking in the deposits that searches find, and following each until it has ended.

use std::collections::{BTreeMap, HashMap};

use anyhow::bail;
use bitcoin::{Amount, OutPoint, ScriptBuf};
use params::coins;
use parking_lot::Mutex;
use quay_state::AccountId;
use tx_graph::RosterId;
use wallet::{Bridge, DepositAddress};

use super::{
    progress::Look,
    store::{Row, Selection, Store},
};
use crate::{
    deposit::{Deposit, DepositState},
    invoices::Addresses,
    owners::Owners,
};

/// A payment under the least deposit divided by this is hardly worth a refund's fee. It is listed, but
/// is no problem, or anyone could keep the service unhealthy for next to nothing.
const DUST_DIVISOR: u64 = 10;

/// A payment to one of the account's addresses.
pub(super) struct Found {
    pub id: OutPoint,
    pub value: Amount,
    pub address: DepositAddress,
}

/// Customers' scripts in the order of their numbers, by descriptor, roster and speed.
pub(super) type Scripts = HashMap<(u32, RosterId, bool), Vec<ScriptBuf>>;

pub(crate) struct Deposits {
    pub(super) account: AccountId,
    pub(super) bridge: Bridge,
    pub(super) owners: Owners,
    pub(super) invoice_addresses: Addresses,
    pub(super) store: Store,
    /// Deriving a script costs far more than searching for it.
    pub(super) scripts: tokio::sync::Mutex<Scripts>,
    /// Held from a look at the ledgers until its rows are saved, so that no older look is saved last.
    turn: tokio::sync::Mutex<()>,
    /// Why a Refund that the service holds was last refused.
    refusal: Mutex<Option<String>>,
}

impl Deposits {
    pub fn new(account: AccountId, owners: Owners, invoice_addresses: Addresses) -> Self {
        let Addresses { bridge, database, issuers } = invoice_addresses.clone();
        let (store, (scripts, turn, refusal)) = (Store { database, issuers }, <_>::default());
        Self { account, bridge, owners, invoice_addresses, store, scripts, turn, refusal }
    }

    /// Begins to follow those of `found` that are new. Anyone can make an address for the account, so
    /// one with no known owner is left out unless the service `derived` the addresses itself.
    pub(super) async fn add(&self, found: Vec<Found>, derived: bool) -> anyhow::Result<()> {
        if found.is_empty() {
            return Ok(());
        }
        let owners =
            self.owners.of(&Vec::from_iter(found.iter().map(|found| found.address.terms))).await?;
        let own = found.into_iter().zip(owners).filter(|(_, owner)| derived || owner.is_known());
        let mut rows = Vec::from_iter(own.map(|(Found { id, value, address }, owner)| {
            let (depth, expected_credit, overdue, refund_height, refund_txid) = <_>::default();
            let deposit = Deposit {
                id,
                address: address.address().to_string(),
                value: value.to_sat(),
                reference: owner.reference,
                invoice: owner.invoice.map(|invoice| invoice.id()),
                state: DepositState::Seen,
                depth,
                expected_credit,
                overdue,
                refund_height,
                refund_txid,
            };
            let DepositAddress { roster, terms, .. } = address;
            Row { deposit, roster, terms, height: None, is_on_quay: false, refund: None }
        }));
        let _turn = self.turn.lock().await;
        self.update(&mut rows).await?;
        self.store.save(&rows).await
    }

    /// Brings the deposits up to date: all of them, or those that can change between two blocks.
    pub async fn follow(&self, all: bool) -> anyhow::Result<()> {
        let _turn = self.turn.lock().await;
        let before =
            self.store.rows(if all { Selection::Open } else { Selection::Unsteady }).await?;
        let mut rows = before.clone();
        self.update(&mut rows).await?;
        let changed = rows.iter().zip(&before).filter(|(row, before)| row != before);
        self.store.save(&Vec::from_iter(changed.map(|(row, _)| row.clone()))).await?;
        if all { self.send_refunds(&rows).await } else { Ok(()) }
    }

    async fn update(&self, rows: &mut [Row]) -> anyhow::Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        Look::begin(&self.bridge).await?.update(rows).await?;
        let credited =
            self.store.credited(&Vec::from_iter(rows.iter().map(|row| row.deposit.id))).await?;
        for row in rows.iter_mut().filter(|row| credited.contains(&row.deposit.id)) {
            row.end(DepositState::Credited);
        }
        Ok(())
    }

    /// A mempool may forget a transaction, so each Refund is sent whenever its deposit is unspent.
    async fn send_refunds(&self, rows: &[Row]) -> anyhow::Result<()> {
        let mut refusal = None;
        for row in rows.iter().filter(|row| row.deposit.state == DepositState::Refundable) {
            let Some(refund) = &row.refund else { continue };
            match self.bridge.keelchain.send(refund).await {
                Err(why) if why.refusal().is_some() => {
                    refusal = Some(format!("can't refund {}: {why}", row.deposit.id));
                }
                sent => _ = sent?,
            }
        }
        *self.refusal.lock() = refusal;
        Ok(())
    }

    /// Opens the addresses that were paid while Quay had them closed. Only the standard addresses of
    /// the present roster are kept open beforehand.
    pub async fn open_paid_addresses(&self) -> anyhow::Result<()> {
        let rows = self.store.rows(Selection::Unnoticed).await?;
        let mut addresses = BTreeMap::new();
        for Row { roster, terms, .. } in rows {
            addresses.insert((roster, terms), self.bridge.address(roster, terms).await?);
        }
        self.bridge.open_all(&Vec::from_iter(addresses.into_values())).await?;
        Ok(())
    }

    /// Fails while any deposit waits for somebody to refund it.
    pub async fn check(&self) -> anyhow::Result<()> {
        if let Some(refusal) = self.refusal.lock().clone() {
            bail!(refusal);
        }
        let least = self.bridge.settings().deposit_min.to_sat() / DUST_DIVISOR;
        let mut due = self.store.rows(Selection::InState(DepositState::Refundable)).await?;
        due.retain(|row| row.refund.is_none() && row.deposit.value >= least);
        let Some(Row { deposit: first, .. }) = due.first() else { return Ok(()) };
        bail!(
            "{} timed out, such as {} of {} for {:?}; /v1/deposits?state=refundable lists them, and \
             /v1/deposits/ID/refund takes one back",
            due.len(),
            first.id,
            coins(Amount::from_sat(first.value)),
            first.reference.as_deref().unwrap_or("no known customer"),
        )
    }

    pub async fn get(&self, id: OutPoint) -> anyhow::Result<Option<Deposit>> {
        Ok(self.store.rows(Selection::One(id)).await?.pop().map(Row::shown))
    }

    /// Up to `limit` deposits, in the order of their ids.
    pub async fn page(
        &self,
        (state, reference): (Option<DepositState>, Option<&str>),
        after: Option<OutPoint>,
        limit: u32,
    ) -> anyhow::Result<Vec<Deposit>> {
        let rows = self.store.rows(Selection::Page { state, reference, after, limit }).await?;
        Ok(rows.into_iter().map(Row::shown).collect())
    }

    /// How many deposits are in each state that any is in, and how many are overdue.
    pub async fn count(&self) -> anyhow::Result<(BTreeMap<String, u32>, u32)> {
        self.store.count().await
    }
}
