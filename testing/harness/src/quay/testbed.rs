//! A running Quay with funded wallets and an observer, for its fault tests.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use quay_client::wire::MAX_BATCH;
use quay_client::{Client, Options};
use quay_state::{Amount, Block, Genesis, QuayHeight, keys};
use sequencer::Tuning;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::check::Balances;
use super::{Committee, Load, Quay, RELAY, Record, Traffic, Wallets};
use crate::cluster::{Cluster, Disk, NodeId};

const FEE: Amount = Amount::from_sat(10);
/// No test asserts a speed: this only ends one that would otherwise wait for ever.
const PATIENCE: Duration = Duration::from_secs(120);
const EVIDENCE_INTERVAL: Duration = Duration::from_millis(500);

/// The network to start.
#[derive(Debug, Clone, Copy)]
pub struct TestbedPlan {
    /// How many sequencers.
    pub sequencers: usize,
    /// How many funded wallets.
    pub wallets: usize,
    /// How long one sequencer leads.
    pub turn_ms: u64,
    /// Every sequencer's limits.
    pub tuning: Tuning,
    /// Whether links between nodes go through proxies, so that they can fail.
    pub with_links: bool,
}

/// What the observer has streamed: every block, or why it had to stop.
type Observed = Result<Vec<Block>, quay_client::Error>;

/// A running Quay.
pub struct Testbed {
    /// The processes.
    pub cluster: Arc<Cluster>,
    /// Their layout.
    pub quay: Quay,
    /// The wallets that the genesis funds.
    pub wallets: Arc<Wallets>,
    observed: watch::Receiver<Observed>,
    /// The sequencers that any node has ever shown evidence against.
    accused: Arc<Mutex<BTreeSet<usize>>>,
    _observers: JoinSet<()>,
}

impl Testbed {
    /// Starts the sequencers from `program` in `folder`, and waits until all are ready.
    pub async fn start(program: &Path, folder: &Path, plan: TestbedPlan) -> anyhow::Result<Self> {
        let cluster = Cluster::new(program, folder)?;
        let cluster = Arc::new(if plan.with_links { cluster.with_links()? } else { cluster });
        let (committee, keys) = (Committee::generate(plan.sequencers), Wallets::keys(plan.wallets));
        let funds =
            keys.iter().enumerate().map(|(rank, key)| (key.id(), Wallets::opening_balance(rank)));
        let genesis = Genesis::funded(committee.rules(plan.turn_ms, FEE), funds);
        let quay = Quay::lay_out(&cluster, committee, &genesis, plan.tuning)?;
        cluster.start(&quay.sequencers, Disk::Kept)?;
        cluster.wait_ready(&quay.sequencers, PATIENCE).await?;

        let urls = quay.sequencers.iter().map(|&id| cluster.url(id));
        let (observations, observed) = watch::channel(Ok(Vec::new()));
        let (accused, mut observers) = (Arc::default(), JoinSet::new());
        observers.spawn(observe(Client::new(quay.network.clone(), urls)?, observations));
        for &id in &quay.sequencers {
            observers.spawn(watch_evidence(cluster.clone(), id, Arc::clone(&accused)));
        }
        let wallets = Arc::new(Wallets::new(keys, quay.network.id));
        Ok(Self { cluster, quay, wallets, observed, accused, _observers: observers })
    }

    /// A client of `nodes`, with a floor of its own, that outwaits any fault of a test.
    pub fn client(&self, nodes: &[NodeId]) -> anyhow::Result<Client> {
        self.client_at(nodes.iter().map(|&id| self.cluster.url(id)))
    }

    /// As [`Testbed::client`], for any addresses.
    pub fn client_at(&self, urls: impl IntoIterator<Item = String>) -> anyhow::Result<Client> {
        let options = Options { timeout: PATIENCE, ..Options::default() };
        Ok(Client::with_options(self.quay.network.clone(), urls, options)?)
    }

    /// Starts a load through a client of every sequencer.
    pub fn load(&self, load: Load) -> anyhow::Result<Traffic> {
        Traffic::start(self.client(&self.quay.sequencers)?, self.wallets.clone(), load)
    }

    /// Starts `nodes` on `disk`, and waits until they are ready.
    pub async fn restart(&self, nodes: &[NodeId], disk: Disk) -> anyhow::Result<()> {
        self.cluster.start(nodes, disk)?;
        self.cluster.wait_ready(nodes, PATIENCE).await
    }

    /// The newest height that the observer has.
    pub fn height(&self) -> QuayHeight {
        QuayHeight(self.observed.borrow().as_ref().map_or(0, Vec::len) as u64)
    }

    /// Waits for the next block that is as `wanted`, and returns the sequencer that made it.
    pub async fn next_block(&self, wanted: impl Fn(&Block) -> bool) -> anyhow::Result<NodeId> {
        let seen = self.height().0 as usize;
        let proposer = self.observe_until(|blocks| {
            Some(blocks[seen..].iter().find(|block| wanted(block))?.header.proposer)
        });
        Ok(self.quay.sequencers[usize::from(proposer.await?.0)])
    }

    /// Waits until `count` more requests are in confirmed blocks.
    pub async fn progress(&self, count: usize) -> anyhow::Result<()> {
        let seen = self.height().0 as usize;
        let landed =
            |blocks: &[Block]| blocks.iter().map(|block| block.body.requests.len()).sum::<usize>();
        self.observe_until(|blocks| (landed(&blocks[seen..]) >= count).then_some(())).await
    }

    /// Ends the load and checks its record. Then each of `nodes` must be on the recorded chain with
    /// the balances that it implies, none may have crashed, and only `cheats` may stand accused.
    pub async fn audit(
        &self,
        traffic: Traffic,
        nodes: &[NodeId],
        cheats: &[NodeId],
    ) -> anyhow::Result<Record> {
        let mut record = traffic.finish().await?;
        self.cluster.check_none_crashed()?;
        let heads = record.sent.iter().filter_map(|sent| Some(sent.answer.as_ref().ok()?.head.0));
        let last = heads.max().context("no request was confirmed")?;
        let mut finals = Vec::new();
        for (position, &id) in nodes.iter().enumerate() {
            // A header fixes every balance, so beyond the first node a sample shows as much.
            let count = if position == 0 { usize::MAX } else { MAX_BATCH };
            finals.push(
                self.final_balances(id, last, count).await.with_context(|| format!("at {id}"))?,
            );
            if id.role != RELAY {
                gather_evidence(&self.cluster, id, &self.accused).await?;
            }
        }
        let answers = || finals.iter().flatten();
        let end = answers().map(|answer| answer.head.0).fold(last, QuayHeight::max);
        record.blocks = self
            .observe_until(|blocks| (blocks.len() as u64 >= end.0).then(|| blocks.to_vec()))
            .await?;

        let ranked = self.wallets.ids().iter().enumerate();
        let opening = ranked.map(|(rank, &id)| (id, Wallets::opening_balance(rank))).collect();
        let closing = record.check(&self.quay.network, opening)?;
        for answer in answers() {
            record.check_head(answer)?;
            let wrong = answer
                .value
                .iter()
                .find(|(id, held)| closing.get(id).copied().unwrap_or_default() != **held);
            ensure!(wrong.is_none(), "a final balance is not what the blocks imply: {wrong:?}");
        }
        let accused = self.accused.lock().clone();
        let is_cheat = |&index: &usize| cheats.iter().any(|cheat| cheat.index == index);
        ensure!(accused.iter().all(is_cheat), "sequencers {accused:?} signed conflicting votes");
        Ok(record)
    }

    /// The balances of the sequencers and the busiest wallets, `count` in all, from one node.
    async fn final_balances(
        &self,
        id: NodeId,
        floor: QuayHeight,
        count: usize,
    ) -> anyhow::Result<Vec<super::Answer<Balances>>> {
        let client = self.client(&[id])?;
        client.raise_floor(floor);
        let accounts: Vec<_> = self
            .quay
            .network
            .sequencers
            .iter()
            .chain(self.wallets.ids())
            .take(count)
            .copied()
            .collect();
        let mut answers = Vec::new();
        for accounts in accounts.chunks(MAX_BATCH) {
            let rows =
                client.read_many(&accounts.iter().map(keys::accounts).collect::<Vec<_>>()).await?;
            answers.push(
                rows.map(|rows| {
                    let balances = rows.into_iter().map(|row| row.unwrap_or_default().balance);
                    accounts.iter().copied().zip(balances).collect()
                })
                .into(),
            );
        }
        Ok(answers)
    }

    async fn observe_until<T>(
        &self,
        mut find: impl FnMut(&[Block]) -> Option<T>,
    ) -> anyhow::Result<T> {
        let (mut observed, mut found) = (self.observed.clone(), None);
        let look = |observed: &Observed| {
            found = observed.as_deref().map(&mut find).map_err(Clone::clone).transpose();
            found.is_some()
        };
        let _in_time = timeout(PATIENCE, observed.wait_for(look)).await.is_ok();
        if found.is_none() {
            self.cluster.check_none_crashed()?;
        }
        Ok(found.with_context(|| format!("Quay is stuck at height {}", self.height()))??)
    }
}

async fn observe(client: Client, observations: watch::Sender<Observed>) {
    let mut blocks = client.blocks(QuayHeight::GENESIS);
    while observations.borrow().is_ok() {
        let run = blocks.next().await;
        observations.send_modify(|observed| match (run, observed.as_mut()) {
            (Ok(run), Ok(seen)) => seen.extend(run.value.blocks),
            (run, _) => *observed = run.map(|run| run.value.blocks),
        });
    }
}

/// Asks all along, because a node that loses its disk loses its evidence.
async fn watch_evidence(cluster: Arc<Cluster>, id: NodeId, accused: Arc<Mutex<BTreeSet<usize>>>) {
    loop {
        let _it_may_be_down = gather_evidence(&cluster, id, &accused).await;
        tokio::time::sleep(EVIDENCE_INTERVAL).await;
    }
}

async fn gather_evidence(
    cluster: &Cluster,
    id: NodeId,
    accused: &Mutex<BTreeSet<usize>>,
) -> anyhow::Result<()> {
    let evidence = cluster.get_json::<Vec<consensus::Evidence>>(id, "/v1/evidence").await?;
    accused.lock().extend(evidence.iter().map(|evidence| evidence.sequencer.0 as usize));
    Ok(())
}
