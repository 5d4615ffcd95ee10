//! Which graph the operator has signed for each lot. A second one would let its lot be taken by a
//! Claim whose Challenge and Veto nobody else holds.
//!
//! The replica can't say: a crash loses its newest blocks, and a captured Quay may then show others.

use std::{
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bitcoin::OutPoint;
use cosigner::{Keeper, Refusal};
use ledger::{State, bridge::Plan, codec};
use params::Height;
use signing::BatchId;
use store::{Store, Table};
use watcher::Mirror;

/// Each lot's outpoint, with the name of its graph. No row is ever dropped, so that nothing Quay
/// says of Keelchain's height can make the operator forget one.
const GRAPHS: Table = Table(1);
const RETRY: Duration = Duration::from_millis(250);

/// An operator's [`Keeper`]. Clones share it.
#[derive(Clone)]
pub struct Logbook {
    store: Arc<Store>,
    mirror: Mirror,
    /// Keelchain's height when this run began. The disk may lack what earlier runs signed, so a view
    /// must reach this far before it can show that a lot is not in the vault already.
    began_at: Arc<OnceLock<Height>>,
}

impl Logbook {
    /// Opens the logbook in `folder`, or starts one.
    pub fn open(folder: &Path, mirror: Mirror) -> anyhow::Result<Self> {
        let store = Arc::new(Store::open(&folder.join("logbook.redb"))?);
        Ok(Self { store, mirror, began_at: Arc::default() })
    }

    /// Returns it and the mirror to the disk if they are only in memory, or says why it can't.
    pub(super) fn save_back(&self) -> Result<(), store::Error> {
        self.store.save_back().and(self.mirror.save_back())
    }

    /// Takes Keelchain's height. It allows no graph until then.
    pub fn begin_at(&self, height: Height) {
        self.began_at.get_or_init(|| height);
    }

    pub(super) async fn begin(self, keelchain: keel_client::Client) {
        loop {
            match keelchain.tip().await {
                Ok(tip) => return self.begin_at(Height(tip.height)),
                Err(_) => tokio::time::sleep(RETRY).await,
            }
        }
    }

    /// Whether `graph` is the lot's first, which is on the disk when this returns.
    fn enter(&self, lot: OutPoint, graph: BatchId) -> anyhow::Result<bool> {
        let (lot, graph) = (codec::encode(&lot), codec::encode(&graph));
        let is_first = self.store.write(|batch| match batch.get(GRAPHS, &lot)? {
            Some(signed) => Ok(signed == graph),
            None => batch.insert(GRAPHS, &lot, &graph).map(|()| true),
        })?;
        self.store.check_saved()?;
        Ok(is_first)
    }
}

impl Keeper for Logbook {
    fn keep_to_one_graph(
        &self,
        lot: OutPoint,
        graph: BatchId,
        unmined_at: Height,
    ) -> Result<(), Refusal> {
        if self.began_at.get().is_none_or(|began_at| unmined_at < *began_at) {
            return Err(Refusal::Behind);
        }
        let is_first =
            self.enter(lot, graph).map_err(|error| Refusal::Unkept(error.to_string()))?;
        is_first.then_some(()).ok_or(Refusal::SecondGraph(lot))
    }

    fn keep_roll(&self, state: &State, plan: &Plan) -> Result<(), Refusal> {
        self.mirror.keep_roll(state, plan).map_err(|error| Refusal::Unkept(error.to_string()))
    }
}
