//! Refusing new payouts whose keys or references only look like others, or whose payees are known
//! to lose coins.
//!
//! Earlier releases took any text. Such a key that is in use keeps its answer, or its payer would
//! respell the key and pay again. For the same reason, its plain spelling is refused.

use std::collections::{HashMap, HashSet};

use bitcoin::{Amount, TxOut};
use parking_lot::Mutex;
use quay_state::{AccountId, bridge::BridgeRefusal};
use sqlx::query_scalar;
use wallet::{Bridge, lookalikes};

use super::{
    journal::Journal,
    key_rows::KeyRows,
    order::{Order, Payee, canonical_key},
    payout::PayoutState,
};
use crate::{customers::known_references, database::Database, names::check_new_name};

pub(crate) struct NewNames {
    account: AccountId,
    bridge: Bridge,
    database: Database,
    journal: Journal,
    /// The keys in use that look like another, by the canonical form of that other.
    twins: Mutex<HashMap<String, String>>,
}

impl NewNames {
    pub async fn load(
        (account, bridge): (AccountId, Bridge),
        database: Database,
        journal: Journal,
    ) -> anyhow::Result<Self> {
        let select = "SELECT key FROM payouts INDEXED BY payouts_beyond_ascii \
            WHERE key GLOB '*[^ -~]*' AND state NOT IN ('failed', 'stopped')";
        let keys: Vec<String> = query_scalar(select).fetch_all(&database.readers).await?;
        let names = Self { account, bridge, database, journal, twins: <_>::default() };
        keys.iter().for_each(|key| names.note(key));
        Ok(names)
    }

    fn note(&self, key: &str) {
        let plain = lookalikes::plain_spelling(key);
        if plain != key {
            self.twins.lock().insert(canonical_key(&plain), key.to_owned());
        }
    }

    /// The place of each of `orders` that must be refused, with the reason.
    pub async fn faults(&self, orders: &[(&str, &Order)]) -> anyhow::Result<Vec<(usize, String)>> {
        let references = orders.iter().flat_map(|(_, order)| order.references());
        let odd = Vec::from_iter(references.filter(|name| lookalikes::check(name).is_err()));
        let customers = match odd.is_empty() {
            true => HashSet::new(),
            false => known_references(&self.database, &odd).await?,
        };
        let bad_payees = self.bad_payees(orders).await;
        let fault = |place: usize| {
            let bad_payee = bad_payees.get(&place).map(|why| anyhow::anyhow!("a withdrawal {why}"));
            Some((place, bad_payee.or_else(|| self.check(orders[place], &customers).err())?))
        };
        let suspects = Vec::from_iter((0..orders.len()).filter_map(fault));
        if suspects.is_empty() {
            return Ok(Vec::new());
        }
        let keys = Vec::from_iter(suspects.iter().map(|(place, _)| orders[*place].0.to_owned()));
        let in_use = self.in_use(keys).await?;
        in_use.iter().for_each(|key| self.note(key));
        // The plain spelling of a key that has just been noted may be among these orders too.
        let faults =
            (0..orders.len()).filter(|place| !in_use.contains(&canonical_key(orders[*place].0)));
        Ok(faults.filter_map(fault).map(|(place, why)| (place, why.to_string())).collect())
    }

    /// The places of the withdrawals whose coins would be lost, each with the reason.
    async fn bad_payees(&self, orders: &[(&str, &Order)]) -> HashMap<usize, BridgeRefusal> {
        let (network, settings) = (self.bridge.quay.network(), self.bridge.settings());
        let withdrawals = orders.iter().enumerate().filter_map(|(place, (_, order))| {
            let Payee::Address(address) = order.payee(network).ok()? else { return None };
            let value = settings.least_part(Amount::from_sat(order.amount));
            Some((place, TxOut { value, script_pubkey: address.script_pubkey() }))
        });
        let (places, outputs): (Vec<_>, Vec<_>) = withdrawals.unzip();
        let verdicts = places.into_iter().zip(self.bridge.check_payees(&outputs).await);
        verdicts.filter_map(|(place, verdict)| Some((place, verdict.err()?))).collect()
    }

    fn check(
        &self,
        (key, order): (&str, &Order),
        customers: &HashSet<String>,
    ) -> anyhow::Result<()> {
        check_new_name("its id", key)?;
        if let Some(twin) = self.twins.lock().get(&canonical_key(key)) {
            anyhow::bail!("its id looks the same as that of the payout {}", twin.escape_default());
        }
        let mut references = order.references().filter(|name| !customers.contains(*name));
        references.try_for_each(|name| check_new_name("its reference", name))
    }

    /// Those of `keys` that the database or Quay has, in canonical form. A stopped row is unpaid.
    async fn in_use(&self, mut keys: Vec<String>) -> anyhow::Result<HashSet<String>> {
        let stored = self.journal.payouts(&keys).await?.into_iter();
        let stored = stored.filter(|payout| payout.state != PayoutState::Stopped);
        let mut in_use = HashSet::from_iter(stored.map(|payout| canonical_key(&payout.key)));
        keys.retain(|key| !in_use.contains(&canonical_key(key)));
        let rows = KeyRows::read(&self.bridge, self.account, &keys).await?;
        in_use.extend(
            keys.iter().filter(|key| rows.get(key).is_some()).map(|key| canonical_key(key)),
        );
        Ok(in_use)
    }
}
