//! How cheats collude: one file in the cluster's folder, which the harness writes and they all read.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use adversary::{Cheat, Gang};
use bitcoin::FeeRate;
use node_runtime::Secret;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tx_graph::OperatorId;

use super::tally::Tally;
use crate::bridge::OPERATOR;
use crate::cluster::{KEY_FILE, NodeId};
use crate::scenario::Cheating;

const CHEAT_PLAN_FILE: &str = "plot.json";
/// A small part of even a test's block.
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// Who cheats now, and how.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct CheatPlan {
    /// A node may have several.
    pub orders: Vec<Order>,
    /// What strangers pay, as a multiple of the normal rate, while they overfill the blocks.
    pub fee_spike: Option<f64>,
}

/// What one node is told to do.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Order {
    /// The node's role.
    pub role: String,
    /// Its number in that role.
    pub index: usize,
    /// Its cheats.
    pub cheat: Cheating,
}

impl Order {
    /// Tells `node` to cheat.
    pub fn new(node: NodeId, cheat: Cheating) -> Self {
        Self { role: node.role.to_owned(), index: node.index, cheat }
    }
}

impl CheatPlan {
    /// Replaces the cheat plan of the cluster in `folder`, all at once.
    pub fn publish(&self, folder: &Path) -> anyhow::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        std::io::Write::write_all(&mut file, &serde_json::to_vec(self)?)?;
        file.persist(folder.join(CHEAT_PLAN_FILE))?;
        Ok(())
    }

    /// The nodes of `role` that have an order which `is_wanted`, in order.
    pub(super) fn nodes(&self, role: &str, is_wanted: impl Fn(&Cheating) -> bool) -> Vec<usize> {
        let orders = self.orders.iter().filter(|it| it.role == role && is_wanted(&it.cheat));
        let nodes: std::collections::BTreeSet<_> = orders.map(|order| order.index).collect();
        nodes.into_iter().collect()
    }

    pub(super) fn operators(&self, is_wanted: impl Fn(&Cheating) -> bool) -> Vec<OperatorId> {
        let indices = self.nodes(OPERATOR, is_wanted).into_iter();
        indices.filter_map(|index| index.try_into().ok().map(OperatorId)).collect()
    }

    /// The operators that cheat in this way, as one of them sees it.
    pub(super) fn gang(&self, me: OperatorId, how: Cheat, normal: FeeRate) -> Gang {
        let rate = normal.to_sat_per_kwu() as f64 * self.fee_spike.unwrap_or(1.0);
        Gang {
            me,
            members: self.operators(|cheat| cheat.how.contains(&how)),
            accomplices: self.operators(|_| true),
            going_rate: FeeRate::from_sat_per_kwu(rate as u64),
            blocks_are_full: self.fee_spike.is_some(),
        }
    }
}

/// One node's part in the cheat plan. Clones share it.
#[derive(Clone)]
pub(super) struct Conspirator {
    role: String,
    index: usize,
    cluster_folder: PathBuf,
    cheat_plan: watch::Receiver<Arc<CheatPlan>>,
    tally: Arc<Tally>,
}

impl Conspirator {
    /// `folder` is the node's own. The cheat plan is read before this returns, so a cheat that
    /// restarts is never honest for a moment.
    pub fn join(folder: &Path, role: &str, index: usize) -> anyhow::Result<Self> {
        let cluster_folder = folder.join("..");
        let file = cluster_folder.join(CHEAT_PLAN_FILE);
        let (sender, cheat_plan) = watch::channel(Arc::new(CheatPlan::default()));
        let mut known = Vec::new();
        let mut look = move || {
            let bytes = std::fs::read(&file).unwrap_or_default();
            if bytes != known {
                sender.send_replace(Arc::new(serde_json::from_slice(&bytes).unwrap_or_default()));
                known = bytes;
            }
        };
        look();
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(LOOK_EVERY);
                look();
            }
        });
        let tally = Arc::new(Tally::open(folder)?);
        Ok(Self { role: role.to_owned(), index, cluster_folder, cheat_plan, tally })
    }

    /// The Keelchain key of another node of this cluster, which must be a test key.
    pub fn test_key_of(&self, node: NodeId) -> anyhow::Result<signing::Keypair> {
        let file = self.cluster_folder.join(node.to_string()).join(KEY_FILE);
        anyhow::ensure!(Secret::is_test_key(&file), "{node} has no test key");
        Ok(cosigner::keypair(&Secret::unlock(&file, true)?))
    }

    pub fn cheat_plan(&self) -> Arc<CheatPlan> {
        self.cheat_plan.borrow().clone()
    }

    /// Its order to cheat in this way, if it has one.
    pub fn order(&self, how: Cheat) -> Option<Cheating> {
        self.orders(&self.cheat_plan()).find(|cheat| cheat.how.contains(&how)).cloned()
    }

    pub fn does(&self, how: Cheat) -> bool {
        self.order(how).is_some()
    }

    pub fn is_honest(&self) -> bool {
        self.orders(&self.cheat_plan()).next().is_none()
    }

    /// Notes that it has tried this cheat `count` more times.
    pub fn tried(&self, how: Cheat, count: usize) {
        self.tally.add(how, count);
    }

    /// Runs `work` afresh for each spell in which `is_on` holds, and again if it fails.
    pub async fn whenever<F: Future<Output = anyhow::Result<()>>>(
        self,
        is_on: impl Fn(&Self) -> bool,
        mut work: impl FnMut() -> F,
    ) {
        const RETRY: Duration = Duration::from_millis(100);
        loop {
            self.wait_until(|| is_on(&self)).await;
            tokio::select! {
                () = self.wait_until(|| !is_on(&self)) => {}
                ended = work() => {
                    tracing::debug!(?ended, "starting again");
                    tokio::time::sleep(RETRY).await;
                }
            }
        }
    }

    async fn wait_until(&self, holds: impl Fn() -> bool) {
        let mut cheat_plan = self.cheat_plan.clone();
        while !holds() {
            cheat_plan.changed().await.expect("the thread that reads the cheat plan never ends");
        }
    }

    fn orders<'a>(&self, cheat_plan: &'a CheatPlan) -> impl Iterator<Item = &'a Cheating> {
        let own =
            cheat_plan.orders.iter().filter(|it| it.role == self.role && it.index == self.index);
        own.map(|order| &order.cheat)
    }
}
