//! Which graph the operator has signed for each lot. A second one would let its lot be taken by a
//! Claim whose Challenge and Veto nobody else holds.
//!
//! The replica can't serve as this record: a crash loses its newest blocks, and a captured Quay may
//! then show others.

use std::{
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::Context;
use cosigner::{Refusal, SignedGraph, SigningStore};
use node_runtime::retry;
use params::{KeelHeight, formats};
use parking_lot::Mutex;
use quay_state::{State, bridge::SweepPlan, codec};
use store::{Store, Table};
use watcher::Mirror;

/// Each lot's outpoint, with the name of its graph. No row is ever dropped, so that nothing Quay
/// says of Keelchain's height can make the operator forget one.
const GRAPHS: Table = Table(1);
/// Those of the graphs whose finished signatures the operator has yet to see.
const AWAITED: Table = Table(2);
const RETRY: Duration = Duration::from_millis(250);

/// An operator's [`SigningStore`]. Clones share it.
#[derive(Clone)]
pub struct SigningLog {
    store: Arc<Store>,
    /// A file that the owner creates to let it sign again after damage.
    consent: PathBuf,
    mirror: Mirror,
    /// Keelchain's height when this run began. The disk may lack what earlier runs signed, so a view
    /// must reach this far before it can show that a lot is not in the vault already.
    began_at: Arc<OnceLock<KeelHeight>>,
    /// The plans that are being signed in the operator's trusted state.
    checked: Arc<Mutex<Vec<Arc<SweepPlan>>>>,
}

impl SigningLog {
    /// Opens the signing log in `folder`, or starts one.
    pub fn open(folder: &Path, mirror: Mirror) -> anyhow::Result<Self> {
        let store =
            Arc::new(Store::open_in(folder, "logbook", formats::SIGNING_LOG)?.irreplaceable());
        if mirror.expects_signing_log()? && store.rows(GRAPHS, &[]).next().is_none() {
            store.write(|batch| batch.mark_lost())?;
        }
        let consent = folder.join("accept-logbook-loss");
        Ok(Self { store, consent, mirror, began_at: Arc::default(), checked: Arc::default() })
    }

    /// Writes the log and the mirror back to the disk if they are only in memory. Fails if that
    /// can't be done, or if the log has lost entries.
    pub(super) fn save_back(&self) -> anyhow::Result<()> {
        self.store.save_back().and(self.mirror.save_back())?;
        self.check_whole()
    }

    /// Fails if the log has lost entries, until the owner creates the consent file. Nobody can give
    /// lost entries back, so a person must decide that signing may go on.
    fn check_whole(&self) -> anyhow::Result<()> {
        if !self.store.is_whole()? {
            std::fs::remove_file(&self.consent).with_context(|| {
                let consent = self.consent.display();
                format!("the signing log was damaged or deleted: if Quay is honest, create the file {consent}")
            })?;
            self.mirror.expect_signing_log(false)?;
            self.store.write(|batch| batch.mark_whole())?;
        }
        Ok(())
    }

    /// Records Keelchain's height at the start of this run. No graph may be signed until then.
    pub fn begin_at(&self, height: KeelHeight) {
        self.began_at.get_or_init(|| height);
    }

    /// Notes the operator's trusted state, or that it has none just now.
    pub fn trust(&self, checked: Option<&State>) {
        let plans =
            checked.iter().flat_map(|it| it.signing_plans().filter_map(|id| it.plans.get(&id)));
        *self.checked.lock() = plans.cloned().collect();
    }

    pub(super) async fn begin(self, keelchain: keel_client::Client) {
        self.begin_at(KeelHeight(retry::until_ok(RETRY, || keelchain.tip()).await.height));
    }

    pub(super) fn mirror(&self) -> &Mirror {
        &self.mirror
    }

    /// The graphs that were signed, and are neither kept in the mirror nor ruled out.
    pub(super) fn awaited(&self) -> anyhow::Result<Vec<SignedGraph>> {
        self.store.rows(AWAITED, &[]).map(|row| Ok(codec::decode(&row?.1)?)).collect()
    }

    pub(super) fn stop_awaiting(&self, graphs: &[SignedGraph]) -> anyhow::Result<()> {
        if !graphs.is_empty() {
            self.store.write(|batch| {
                let mut lots = graphs.iter().map(|graph| codec::encode(&graph.outpoint));
                lots.try_for_each(|lot| batch.remove(AWAITED, &lot))
            })?;
        }
        Ok(())
    }

    /// Whether `signed` is its lot's first graph, which is on the disk when this returns.
    fn enter(&self, signed: SignedGraph) -> anyhow::Result<bool> {
        self.check_whole()?;
        let (lot, graph) = (codec::encode(&signed.outpoint), codec::encode(&signed.batch));
        let is_first = self.store.write(|batch| match batch.get(GRAPHS, &lot)? {
            Some(signed) => Ok(signed == graph),
            // This very look-up may have met the damage.
            None if !batch.is_whole()? => Ok(false),
            None => {
                batch.insert(AWAITED, &lot, &codec::encode(&signed))?;
                batch.insert(GRAPHS, &lot, &graph).map(|()| true)
            }
        })?;
        self.store.check_saved()?;
        self.mirror.expect_signing_log(true)?;
        Ok(is_first)
    }
}

impl SigningStore for SigningLog {
    fn keep_to_one_graph(&self, graph: SignedGraph, unmined_at: KeelHeight) -> Result<(), Refusal> {
        if self.began_at.get().is_none_or(|began_at| unmined_at < *began_at) {
            return Err(Refusal::Behind);
        }
        let is_first = self.enter(graph).map_err(|error| Refusal::Unkept(error.to_string()))?;
        is_first.then_some(()).ok_or(Refusal::SecondGraph(graph.outpoint))
    }

    fn keep_graphs(&self, state: &State, plan: &SweepPlan) -> Result<(), Refusal> {
        self.mirror.keep_graphs(state, plan).map_err(|error| Refusal::Unkept(error.to_string()))
    }

    fn has_checked(&self, plan: &SweepPlan) -> bool {
        self.checked.lock().iter().any(|it| **it == *plan)
    }
}
