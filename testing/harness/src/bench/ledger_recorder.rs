//! Copying both ledgers into the record.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use audit::record::{Entry, GENESIS_FILE, KeelchainBlock, Recorder};
use futures::{StreamExt, TryFutureExt, stream};
use keel_client::{BestChainTimes, MiningPace};
use quay_client::{Client, Error};
use quay_state::bridge::BridgeAction;
use quay_state::{Action, Execution, Genesis, QuayHeight, Request, RequestId, SequencerIndex};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::clock::now_ms;
use super::machine::MachineWatch;
use super::stage::BenchStage;
use crate::bridge::{Bridge, KEELCHAIN_NODE, SEQUENCER, servers};
use crate::cluster::Disk;

/// For the last blocks to arrive, and for Keelchain to come back if a fault left it dead.
const PATIENCE: Duration = Duration::from_secs(60);
const LOOKUPS_AT_ONCE: usize = 16;
const LOOKUP_PAUSE: Duration = Duration::from_millis(200);

/// Follows Quay as its blocks are confirmed, since sequencers keep only recent ones. No fault is
/// done to its links.
pub(super) struct LedgerRecorder {
    recorder: Arc<Recorder>,
    machine: Arc<MachineWatch>,
    recorded: watch::Receiver<QuayHeight>,
    /// Who made the newest block that is recorded.
    pub last_proposer: watch::Receiver<SequencerIndex>,
    task: JoinSet<()>,
    outcomes: JoinSet<()>,
    interim: JoinSet<()>,
}

impl LedgerRecorder {
    pub fn start(bridge: &Bridge, recorder: Arc<Recorder>) -> anyhow::Result<Self> {
        let urls = bridge.cluster.nodes_of(SEQUENCER).into_iter().map(|id| bridge.cluster.url(id));
        let options = quay_client::Options { follows_seats: true, ..Default::default() };
        let quay = Client::with_options(bridge.public.network.clone(), urls, options)?;
        let mut blocks = quay.blocks(QuayHeight::GENESIS);
        let ((height, recorded), mut task) = (watch::channel(QuayHeight::GENESIS), JoinSet::new());
        let (proposer, last_proposer) = watch::channel(SequencerIndex(0));
        let pen = recorder.clone();
        let (landed, advances) = mpsc::unbounded_channel();
        let mut outcomes = JoinSet::new();
        outcomes.spawn(record_outcomes(quay.clone(), advances, recorder.clone()));
        task.spawn(async move {
            loop {
                let run = match blocks.next().await {
                    Ok(run) => run,
                    Err(Error::Fork(fork)) => return pen.write(&Entry::Fork(fork.to_string())),
                    Err(error) => return eprintln!("can't follow Quay any further: {error}"),
                };
                let requests = run.value.blocks.iter().flat_map(|block| &block.body.requests);
                let is_advance =
                    |it: &&Request| matches!(it.action, Action::Bridge(BridgeAction::Advance(_)));
                requests.filter(is_advance).for_each(|it| _ = landed.send(it.id()));
                pen.write(&Entry::QuayBlocks { at_ms: now_ms(), run: run.value });
                height.send_replace(run.evidence.height);
                proposer.send_replace(run.evidence.head.header.proposer);
            }
        });
        let machine = MachineWatch::start(recorder.clone());
        Ok(Self {
            recorder,
            machine,
            recorded,
            last_proposer,
            task,
            outcomes,
            interim: JoinSet::new(),
        })
    }

    /// Records Quay's state at `block`, for the audit to see work that is still under way. A fault
    /// may prevent that, and then only the last state is recorded.
    pub fn snapshot_at(&mut self, stage: &BenchStage, block: u32) {
        let (BenchStage { bridge, recorder, clock, .. }, recorded) =
            (stage.clone(), self.recorded.clone());
        self.interim.spawn(async move {
            clock.wait_until(block.into()).await;
            let seen = *recorded.borrow();
            if let Err(error) = snapshot(&bridge, &recorder, seen).await {
                eprintln!("can't copy Quay's state at block {block}: {error}");
            }
        });
    }

    /// Stops the miner, records Quay's state and blocks up to at least `seen`, and then all of
    /// Keelchain, orphans included.
    pub async fn finish(
        mut self,
        bridge: &Bridge,
        seen: QuayHeight,
    ) -> anyhow::Result<Vec<BestChainTimes>> {
        let Bridge { cluster, controls, keelchain, .. } = bridge;
        cluster.resume(&cluster.nodes())?;
        if !cluster.is_running(KEELCHAIN_NODE) {
            cluster.start(&[KEELCHAIN_NODE], Disk::Kept)?;
        }
        cluster.wait_ready(&[KEELCHAIN_NODE], PATIENCE).await?;
        controls.set_pace(MiningPace::OnDemand).await?;
        self.interim.shutdown().await;
        let seen = seen.max(*self.recorded.borrow());
        // Without a last state the audit can judge a fork, and refuses any other record.
        let seen = snapshot(bridge, &self.recorder, seen).await.unwrap_or_else(|error| {
            eprintln!("can't copy Quay's last state: {error}");
            if let Error::Fork(fork) = error {
                self.recorder.write(&Entry::Fork(fork.to_string()));
            }
            seen
        });
        // If the blocks never come, the audit finds answers that no recorded block bears out.
        drop(
            tokio::time::timeout(PATIENCE, self.recorded.wait_for(|height| *height >= seen)).await,
        );
        self.task.shutdown().await;
        drop(tokio::time::timeout(PATIENCE, self.outcomes.join_all()).await);

        let mut history = controls.history().await.context("can't read Keelchain's history")?;
        self.machine.convert(&mut history);
        for &BestChainTimes { id, connected_ms, disconnected_ms, .. } in &history {
            let block = bitcoin::consensus::serialize(&keelchain.block(id.hash).await?).into();
            let entry = KeelchainBlock { height: id.height, connected_ms, disconnected_ms, block };
            self.recorder.write(&Entry::KeelchainBlock(entry));
        }
        Ok(history)
    }
}

/// Adds the archive's leaves to the record, by executing its blocks again. That is left until the
/// nodes have stopped, so that it takes no processor time from them.
pub(super) fn record_archive(recorder: &Recorder) -> anyhow::Result<()> {
    let genesis = std::fs::read(recorder.folder().join(GENESIS_FILE))?;
    let mut state = Genesis::from_file(&genesis)?.state()?;
    for entry in recorder.so_far()? {
        let Entry::QuayBlocks { run, .. } = entry? else { continue };
        for block in &run.blocks {
            let first = state.archive().leaves;
            state = Execution::run(&state, block.header.slot(), &block.body)?.state;
            let leaves = state.finished_since(first).context("a leaf's row left at once")?;
            if !leaves.is_empty() {
                recorder.write(&Entry::Finished(leaves));
            }
        }
    }
    Ok(())
}

/// Asks what came of each request until a node proves it.
async fn record_outcomes(
    quay: Client,
    mut ids: mpsc::UnboundedReceiver<RequestId>,
    recorder: Arc<Recorder>,
) {
    let (quay, recorder) = (&quay, &recorder);
    let record = |id| async move {
        loop {
            if let Ok(Some(outcome)) = quay.outcome(id).await {
                return recorder.write(&Entry::Outcome(id, outcome.value));
            }
            tokio::time::sleep(LOOKUP_PAUSE).await;
        }
    };
    stream::poll_fn(|waker| ids.poll_recv(waker))
        .for_each_concurrent(LOOKUPS_AT_ONCE, record)
        .await;
}

/// Records a whole state from `seen` or later, and returns its height. A node may fail partway.
async fn snapshot(
    bridge: &Bridge,
    recorder: &Recorder,
    seen: QuayHeight,
) -> Result<QuayHeight, Error> {
    let urls = servers(&bridge.cluster).into_iter().map(|id| bridge.cluster.url(id));
    let client = Client::new(bridge.public.network.clone(), urls)?;
    let download = async || {
        let mut download = client.snapshot(seen).await?;
        let mut chunks = vec![download.next().await?];
        while chunks.last().is_some_and(|chunk| !chunk.last) {
            chunks.push(download.next().await?);
        }
        Ok::<_, Error>(((*download.evidence().head).clone(), chunks))
    };
    let (head, chunks) = download().or_else(|_| download()).or_else(|_| download()).await?;
    let height = head.header.height;
    recorder.write(&Entry::Snapshot(head));
    chunks.into_iter().for_each(|chunk| recorder.write(&Entry::SnapshotChunk(chunk)));
    Ok(height)
}
