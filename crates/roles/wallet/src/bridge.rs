//! A client of both ledgers.

use std::sync::Arc;

use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxOut};
use parking_lot::Mutex;
use quay_state::{
    Key, Outcome, Request,
    bridge::{Change, Keelchain, RosterChain, RosterVersion, Settings},
    keys,
};
use serde::de::DeserializeOwned;
use tx_graph::RosterId;

use crate::{Error, Keys, Public, indexers::Indexers, paying};

/// A client of both ledgers. Clones share their connections and what they have learned.
#[derive(Clone)]
pub struct Bridge {
    /// Quay.
    pub quay: quay_client::Client,
    /// Keelchain.
    pub keelchain: keel_client::Client,
    pub(crate) indexers: Arc<[Indexers; 2]>,
    public: Arc<Public>,
    roster_chain: Arc<Mutex<RosterChain>>,
}

impl Bridge {
    /// Connects on first use.
    pub fn new(public: Public) -> Result<Self, Error> {
        let quay =
            quay_client::Client::preferring_first(public.network.clone(), &public.quay_urls)?;
        Ok(Self::with_client(public, quay))
    }

    /// As [`Bridge::new`], through a client of the caller's.
    pub fn with_client(public: Public, quay: quay_client::Client) -> Self {
        let founders = RosterVersion::new(public.roster.clone(), public.settings.params.clone());
        Self {
            quay,
            keelchain: keel_client::Client::new(&public.keelchain_url),
            indexers: Arc::new(Indexers::of(&public)),
            roster_chain: Arc::new(Mutex::new(RosterChain::new(Arc::new(founders)))),
            public: Arc::new(public),
        }
    }

    /// The bridge's constants.
    pub fn settings(&self) -> &Settings {
        &self.public.settings
    }

    pub(crate) fn index_urls(&self) -> &[String] {
        &self.public.index_urls
    }

    /// Fails unless Quay proves the network file's founders and settings, from which every address
    /// is derived.
    pub async fn check_network_file(&self) -> anyhow::Result<()> {
        let (settings, founders) = (keys::settings(&()), keys::rosters(&RosterId(0)));
        let (settings, founders) =
            tokio::try_join!(self.row(&settings, "bridge"), self.row(&founders, "bridge"))?;
        self.public.check(&settings, founders.roster())
    }

    /// Keelchain as Quay sees it, and the fee rate that Quay quotes by.
    pub async fn seen_by_quay(&self) -> Result<Keelchain, Error> {
        self.row(&keys::keelchain(&()), "bridge").await
    }

    /// The newest roster, on Quay's word.
    pub async fn current_roster(&self) -> Result<RosterId, Error> {
        self.row(&keys::roster_id(&()), "bridge").await
    }

    /// A roster, worked out from the founders. Quay only says what the changes were, and can't
    /// forge the operators' signatures on any that brings in a key.
    pub async fn roster(&self, id: RosterId) -> Result<Arc<RosterVersion>, Error> {
        loop {
            if let Some(known) = self.roster_chain.lock().get(id) {
                return Ok(known.clone());
            }
            let next = self.roster_chain.lock().next_id().min(id);
            let roster_version = self.row(&keys::rosters(&next), "such roster").await?;
            self.remember(next, roster_version.change().ok_or(Error::ForeignRoster)?.clone())?;
        }
    }

    /// Records the change that made roster `id`, if that is the first roster that it doesn't know.
    pub fn remember(&self, id: RosterId, change: Change) -> Result<(), Error> {
        let mut roster_chain = self.roster_chain.lock();
        if roster_chain.next_id() == id {
            roster_chain.extend(change).map_err(|_| Error::ForeignRoster)?;
        }
        Ok(())
    }

    /// Every roster worked out so far.
    pub fn roster_chain(&self) -> RosterChain {
        self.roster_chain.lock().clone()
    }

    /// Sends a request until it is confirmed, and returns the number of what it made, if anything.
    pub async fn carry_out(&self, request: Request) -> Result<Option<u64>, Error> {
        match self.quay.submit(request).await?.value {
            Outcome::Accepted { number } => Ok(number),
            Outcome::Refused(refusal) => Err(Error::Refused(refusal)),
        }
    }

    /// The outputs to `script` that wait in the mempool and that nothing there spends.
    pub async fn arriving(&self, script: ScriptBuf) -> Result<Vec<(OutPoint, Amount)>, Error> {
        self.arriving_at(&[script]).await
    }

    pub(crate) async fn arriving_at(
        &self,
        scripts: &[ScriptBuf],
    ) -> Result<Vec<(OutPoint, Amount)>, Error> {
        paying::arriving(&self.keelchain, scripts).await
    }

    /// Makes and sends an ordinary payment, as output 0, at the going fee rate.
    pub async fn pay(&self, keys: &Keys, output: TxOut) -> Result<Transaction, Error> {
        let payment = paying::payment(&self.keelchain, keys, vec![output]).await?;
        self.keelchain.send(&payment).await?;
        Ok(payment)
    }

    pub(crate) async fn row<V: DeserializeOwned>(
        &self,
        key: &Key<V>,
        what: &'static str,
    ) -> Result<V, Error> {
        self.quay.read(key).await?.value.ok_or(Error::Missing(what))
    }
}
