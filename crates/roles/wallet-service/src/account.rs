//! One account's database and clients, as every command opens them.

use std::path::Path;

use quay_state::{AccountAddress, AccountId};
use wallet::{Bridge, Public};

use crate::{database::Database, feed::Feed, history::History, payouts::Journal};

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
        changes_at_once: usize,
    ) -> anyhow::Result<Self> {
        let database = Database::open(file, public.network.id, id).await?;
        let bridge = Bridge::new(public.clone())?;
        let mut history = History::new(bridge.quay.clone(), &public)?;
        history.changes_at_once = changes_at_once;
        let journal = Journal::start(database.clone());
        let feed =
            Feed::open(id, (bridge.clone(), history.clone()), database.clone(), journal.clone())
                .await?;
        let address = public.network.address_of(id);
        Ok(Self { address, bridge, history, database, journal, feed })
    }
}
