//! Which graph the operator has signed for each lot. A second one would let its lot be taken by a
//! Claim whose Challenge and Veto nobody else holds.
//!
//! The replica can't say: a crash loses its newest blocks, and a captured Quay may then show others.

use std::{
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::Context;
use bitcoin::OutPoint;
use cosigner::{Keeper, Refusal};
use ledger::{State, bridge::Plan, codec};
use params::Height;
use redb::{Database, TableDefinition};
use signing::BatchId;
use watcher::Mirror;

/// Each lot's outpoint, with the name of its graph. No row is ever dropped, so that nothing Quay
/// says of Keelchain's height can make the operator forget one.
const GRAPHS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("graphs");
const CACHE_BYTES: usize = 1 << 20;
const RETRY: Duration = Duration::from_millis(250);

/// An operator's [`Keeper`]. Clones share it.
#[derive(Clone)]
pub struct Logbook {
    database: Arc<Database>,
    mirror: Mirror,
    /// Keelchain's height when this run began. The disk may lack what earlier runs signed, so a view
    /// must reach this far before it can show that a lot is not in the vault already.
    began_at: Arc<OnceLock<Height>>,
}

impl Logbook {
    /// Opens the logbook in `folder`, or starts one.
    pub fn open(folder: &Path, mirror: Mirror) -> anyhow::Result<Self> {
        let file = folder.join("logbook.redb");
        let database = Database::builder().set_cache_size(CACHE_BYTES).create(&file);
        let database = database.with_context(|| format!("can't open {}", file.display()))?;
        Ok(Self { database: Arc::new(database), mirror, began_at: Arc::default() })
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
        let (write, row) = (self.database.begin_write()?, codec::encode(&graph));
        let mut graphs = write.open_table(GRAPHS)?;
        let was_same = graphs.insert(&*codec::encode(&lot), &*row)?.map(|was| was.value() == row);
        drop(graphs);
        match was_same {
            None => write.commit()?,
            Some(_) => write.abort()?,
        }
        Ok(was_same.unwrap_or(true))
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
