//! Finding deposits: among those that Quay has noticed, and by asking Keelchain about scripts.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Range,
};

use bitcoin::{OutPoint, ScriptBuf, TxOut};
use quay_client::wall_clock_ms;
use quay_state::{bridge::CrossingId, keys};
use tx_graph::{RosterAnnouncement, RosterId};
use wallet::{Customers, DepositAddress};

use super::following::{Deposits, Found};
use crate::{customers::Directory, history::ROWS_A_READ};

/// A relay takes 384 KiB a call.
const SCRIPTS_A_CALL: u32 = 1_000;
/// The mempool is searched for an invoice's address until this long after its expiry. A later
/// payment shows once it is mined.
const WATCHED_AFTER_EXPIRY_S: u64 = 3_600;

/// Where on Keelchain to look.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Place {
    Mempool,
    /// The mined outputs that nothing has spent.
    Coins,
}

impl Deposits {
    /// Finds the account's newest mined deposits, whichever copy gave their addresses.
    pub async fn search_quay(&self) -> anyhow::Result<()> {
        let named = self.bridge.quay.deposits_of(self.account).await?.into_iter();
        let mut ids = Vec::from_iter(named.filter_map(|cursor| match cursor.id() {
            CrossingId::Deposit(id) => Some(id),
            _ => None,
        }));
        let (known, mut found) = (self.store.known(&ids).await?, Vec::new());
        ids.retain(|id| !known.contains(id));
        for ids in ids.chunks(ROWS_A_READ) {
            let rows =
                self.bridge.quay.read_many(&Vec::from_iter(ids.iter().map(keys::deposits))).await?;
            for (id, row) in ids.iter().zip(rows.value) {
                let Some(row) = row.filter(|row| row.account() == self.account) else { continue };
                let address = self.bridge.address(row.roster, row.terms).await?;
                found.push(Found { id: *id, value: row.value, address });
            }
        }
        self.add(found, false).await
    }

    /// Finds payments to the invoices' addresses that this copy has shown.
    pub async fn search_invoices(&self, place: Place) -> anyhow::Result<()> {
        let expiry_s = match place {
            Place::Mempool => (wall_clock_ms() / 1_000).saturating_sub(WATCHED_AFTER_EXPIRY_S),
            Place::Coins => 0,
        };
        for scripts in
            self.invoice_addresses.scripts(expiry_s).await?.chunks(SCRIPTS_A_CALL as usize)
        {
            let payments = self.new_payments(scripts, place).await?;
            if !payments.is_empty() {
                let paid = Vec::from_iter(payments.iter().map(|(_, output)| &output.script_pubkey));
                self.add_payments(&payments, self.invoice_addresses.with(&paid).await?).await?;
            }
        }
        Ok(())
    }

    /// Finds payments to every address that a customer may have had.
    pub async fn search_customers(
        &self,
        directories: &[Directory],
        place: Place,
    ) -> anyhow::Result<()> {
        for directory in directories {
            let end = directory.next_number().await?;
            for roster in self.distinct_rosters() {
                for fast in [false, true] {
                    let customers = directory.source.customers.with_speed(fast);
                    for first in (1..end).step_by(SCRIPTS_A_CALL as usize) {
                        let numbers = first..end.min(first + SCRIPTS_A_CALL);
                        let scripts = self
                            .scripts_of(
                                (directory.source.id, roster, fast),
                                &customers,
                                numbers.clone(),
                            )
                            .await?;
                        let payments = self.new_payments(&scripts, place).await?;
                        let paid = BTreeSet::from_iter(
                            payments.iter().map(|(_, output)| &output.script_pubkey),
                        );
                        let addresses =
                            numbers.zip(scripts).filter(|(_, script)| paid.contains(script));
                        let addresses = addresses.map(|(number, script)| DepositAddress {
                            roster,
                            terms: customers.terms(number),
                            script,
                        });
                        self.add_payments(&payments, addresses.collect()).await?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Of the rosters that give the same addresses, the newest. It makes no call to Quay.
    fn distinct_rosters(&self) -> Vec<RosterId> {
        let chain = self.bridge.roster_chain();
        let rosters = (0..).map(RosterId).map_while(|id| Some((id, chain.get(id)?)));
        let announced = rosters
            .filter_map(|(id, roster)| Some((RosterAnnouncement::of(roster.context().ok()?), id)));
        BTreeMap::from_iter(announced).into_values().collect()
    }

    /// The scripts of the customers with these `numbers`. Calls go up from number 1, leaving none out.
    async fn scripts_of(
        &self,
        kind @ (_, roster, _): (u32, RosterId, bool),
        customers: &Customers,
        numbers: Range<u32>,
    ) -> anyhow::Result<Vec<ScriptBuf>> {
        let mut all = self.scripts.lock().await;
        let scripts = all.entry(kind).or_default();
        let missing = scripts.len() as u32 + 1..numbers.end;
        if !missing.is_empty() {
            let addresses = self.bridge.customer_addresses(customers, roster, missing).await?;
            scripts.extend(addresses.into_iter().map(|address| address.script));
        }
        Ok(scripts[numbers.start as usize - 1..numbers.end as usize - 1].to_vec())
    }

    /// The payments to `scripts` that are not followed yet.
    async fn new_payments(
        &self,
        scripts: &[ScriptBuf],
        place: Place,
    ) -> anyhow::Result<Vec<(OutPoint, TxOut)>> {
        let keelchain = &self.bridge.keelchain;
        let mut payments: Vec<_> = match place {
            Place::Mempool => {
                let activity = keelchain.activity(&[], scripts, true).await?.into_iter();
                activity
                    .filter(|made| made.spent_by.is_none())
                    .map(|made| (made.outpoint, made.output))
                    .collect()
            }
            Place::Coins => {
                let coins = keelchain.scan(scripts).await?.unspents.into_iter();
                coins.map(|coin| (coin.outpoint, coin.output)).collect()
            }
        };
        if !payments.is_empty() {
            let known =
                self.store.known(&Vec::from_iter(payments.iter().map(|(id, _)| *id))).await?;
            payments.retain(|(id, _)| !known.contains(id));
        }
        Ok(payments)
    }

    async fn add_payments(
        &self,
        payments: &[(OutPoint, TxOut)],
        addresses: Vec<DepositAddress>,
    ) -> anyhow::Result<()> {
        let addresses =
            HashMap::<_, _>::from_iter(addresses.iter().map(|address| (&address.script, address)));
        let found = payments.iter().filter_map(|(id, output)| {
            let address = (*addresses.get(&output.script_pubkey)?).clone();
            Some(Found { id: *id, value: output.value, address })
        });
        self.add(found.collect(), true).await
    }
}
