//! One account's database and clients, as every command opens them.

use std::{fmt, path::Path, sync::Arc};

use anyhow::ensure;
use quay_state::{AccountAddress, AccountId, bridge::RULES_VERSION, keys};
use wallet::{Bridge, Keys, Public};

use crate::{
    database::Database,
    feed::Feed,
    history::History,
    payouts::{Journal, NewNames, Sender},
};

/// Quay is still under this earlier version of its rules.
#[derive(Debug)]
pub(crate) struct EarlierRules(u32);

impl fmt::Display for EarlierRules {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "Quay is under rules {}, and this release needs rules {RULES_VERSION}", self.0)
    }
}

#[derive(Clone)]
pub(crate) struct Account {
    pub address: AccountAddress,
    pub bridge: Bridge,
    pub history: History,
    pub database: Database,
    pub journal: Journal,
    pub feed: Feed,
}

impl Account {
    /// It makes no network call.
    pub async fn open(
        public: Public,
        id: AccountId,
        file: &Path,
        (changes_at_once, trusts_indexers): (usize, bool),
    ) -> anyhow::Result<Self> {
        let database = Database::open(file, public.network.id, id).await?;
        let bridge = Bridge::new(public.clone())?;
        let mut history = History::new(bridge.quay.clone(), &public)?;
        (history.changes_at_once, history.trusts_indexers) = (changes_at_once, trusts_indexers);
        let journal = Journal::start(database.clone());
        let feed =
            Feed::open(id, (bridge.clone(), history.clone()), database.clone(), journal.clone())
                .await?;
        let address = public.network.address_of(id);
        Ok(Self { address, bridge, history, database, journal, feed })
    }

    /// Fails until Quay has been upgraded. Earlier rules let an old service pay with no key.
    pub async fn check_rules(&self) -> anyhow::Result<()> {
        let row = self.bridge.quay.read(&keys::upgrades(&())).await?.value;
        let version = row.map_or(0, |upgrades| upgrades.version);
        ensure!(version >= RULES_VERSION, EarlierRules(version));
        Ok(())
    }

    pub async fn new_names(&self) -> anyhow::Result<NewNames> {
        let Self { address, bridge, database, journal, .. } = self.clone();
        NewNames::load((address.id(), bridge), database, journal).await
    }

    pub fn sender(&self, keys: &Keys) -> Arc<Sender> {
        let Self { bridge, history, journal, .. } = self.clone();
        Sender::new(keys.account.clone(), bridge, history, journal)
    }
}
