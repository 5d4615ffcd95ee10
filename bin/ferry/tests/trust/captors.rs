//! A captured Quay: the test holds all 12 sequencers' keys, and serves whatever it certifies to one
//! honest operator, which is a real process.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{Router, routing::post};
use bitcoin::{OutPoint, Transaction, Txid, hashes::Hash, secp256k1::Keypair};
use cosigner::{Cosigner, Feed, Identity, SignerService, Workers};
use futures::future::BoxFuture;
use harness::{
    bridge::{Blueprint, Bridge, GENESIS_FILE, OPERATOR, SEQUENCER},
    cluster::{Cluster, DATA_FOLDER, Disk, KEY_FILE, NodeId},
};
use node_runtime::{Monitor, Secret, Shutdown};
use quay_api::{Sink, TurnedAway};
use quay_client::wire::{self, Call, Follow};
use quay_proof::{Certificate, Run};
use quay_state::{
    Block, Request, SequencerIndex, State,
    bridge::{Facts, Lot, LotId, Member, Mined, Spend, View},
    codec,
};
use replica::{Options, Replica};
use tempfile::TempDir;
use tx_graph::{Claimant, Draft};

pub const PATIENCE: Duration = Duration::from_secs(60);
pub const GUARD: NodeId = NodeId { role: OPERATOR, index: 0 };
pub const LOT: LotId = LotId(0);
/// So little that a hundred blocks turn the log over.
const SHORT_HISTORY_BYTES: u64 = 2_000;

pub async fn until(what: &str, holds: impl AsyncFn() -> bool) {
    let poll = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(PATIENCE, poll).await.unwrap_or_else(|_| panic!("never saw {what}"));
}

/// A bridge of which only Keelchain runs, mining on demand.
pub async fn found(folder: &TempDir, sequencers: usize, veto_operators: u16) -> Bridge {
    let mut blueprint = Blueprint::new(sequencers, 2, 0, 2_000);
    blueprint.settings.params.veto_operators = veto_operators;
    found_as(folder, blueprint).await
}

async fn found_as(folder: &TempDir, blueprint: Blueprint) -> Bridge {
    let cluster = Cluster::new(env!("CARGO_BIN_EXE_ferry"), folder.path()).unwrap();
    Bridge::found(cluster, blueprint, &[]).await.unwrap().0
}

pub fn secret(bridge: &Bridge, node: NodeId) -> Secret {
    Secret::unlock(&bridge.cluster.folder_of(node).join(KEY_FILE), true).unwrap()
}

pub fn open_replica(bridge: &Bridge, name: &str, options: &Options) -> Replica {
    let folder = bridge.cluster.folder();
    follower::open_replica(&folder.join(GENESIS_FILE), &folder.join(name), options).unwrap()
}

/// Keeps every request, and turns it away unless it `is_open`.
#[derive(Default)]
pub struct Door {
    pub is_open: AtomicBool,
    pub requests: Mutex<Vec<Request>>,
}

impl Sink for Door {
    fn submit(&self, requests: Vec<Request>) -> BoxFuture<'_, Vec<Result<(), TurnedAway>>> {
        let answer = if self.is_open.load(Relaxed) { Ok(()) } else { Err(TurnedAway::Busy) };
        let answers = vec![answer; requests.len()];
        self.requests.lock().unwrap().extend(requests);
        Box::pin(std::future::ready(answers))
    }
}

pub struct Captors {
    pub bridge: Bridge,
    pub replica: Replica,
    /// Quay's first state, which has the lots' true rows.
    pub genesis: State,
    /// Who signs certificates.
    pub seeds: Vec<[u8; 32]>,
    pub door: Arc<Door>,
    keypairs: Vec<Keypair>,
    pub view: View,
    /// Each sequencer's route for seals, once they seal.
    signers: Vec<Router>,
    /// Ending it cuts every connection.
    servers: Option<tokio::runtime::Runtime>,
    _folder: TempDir,
}

impl Captors {
    pub async fn start(veto_operators: u16) -> Self {
        Self::of(|blueprint| blueprint.settings.params.veto_operators = veto_operators).await
    }

    pub async fn of(adjust: impl FnOnce(&mut Blueprint)) -> Self {
        let (folder, mut blueprint) =
            (tempfile::tempdir().unwrap(), Blueprint::new(12, 2, 0, 2_000));
        adjust(&mut blueprint);
        let bridge = found_as(&folder, blueprint).await;
        let (history_bytes, checkpoint_bytes) = (SHORT_HISTORY_BYTES, SHORT_HISTORY_BYTES);
        let options = Options {
            history_bytes,
            checkpoint_bytes,
            background_checkpoints: false,
            flush: replica::Flush::EveryBlock,
            ..sequencer::Tuning::default().replica()
        };
        let replica = open_replica(&bridge, "captured", &options);
        let secrets = Vec::from_iter(
            bridge.cluster.nodes_of(SEQUENCER).into_iter().map(|it| secret(&bridge, it)),
        );
        let genesis = replica.head().state().clone();
        let mut captors = Self {
            seeds: secrets.iter().map(|it| it.derive(sequencer::KEY_PURPOSE)).collect(),
            keypairs: secrets.iter().map(cosigner::keypair).collect(),
            view: View::starting_at(genesis.first_needed_block()),
            door: Arc::default(),
            signers: Vec::new(),
            servers: None,
            _folder: folder,
            bridge,
            replica,
            genesis,
        };
        captors.certify(None, 0);
        captors.serve();
        captors
    }

    /// Sequencers keep blocks that have left their log, up to a limit. These are at that limit.
    pub fn keep_no_old_blocks(&self) {
        self.replica.keep_blocks_after(quay_state::QuayHeight(u64::MAX));
    }

    /// Has the operator's owner accept the state that its next start catches up to.
    pub fn consent(&self, node: NodeId) {
        let folder = self.bridge.cluster.folder_of(node).join(DATA_FOLDER);
        std::fs::create_dir_all(&folder).unwrap();
        std::fs::write(folder.join("accept-snapshot"), "").unwrap();
    }

    /// Starts the honest operator, and lets it settle in.
    pub async fn start_guard(&mut self) {
        self.bridge.cluster.start(&[GUARD], Disk::Kept).unwrap();
        self.bridge.cluster.wait_ready(&[GUARD], PATIENCE).await.unwrap();
        for _ in 0..8 {
            let facts = self.mine_and_look().await;
            self.tell(&facts).await;
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
    }

    pub fn serve(&mut self) {
        self.serve_with(|router| router);
    }

    /// From now on they seal whatever their state approves, as honest sequencers would.
    pub fn start_sealing(&mut self) {
        let (feed, monitor) = (Feed::new(&self.genesis), Monitor::new("captor"));
        let (replica, keelchain) = (&self.replica, &self.bridge.keelchain);
        tokio::spawn(feed.clone().follow(keelchain.clone(), replica.clone(), monitor.clone()));
        let routes = |(keypair, seat): (&Keypair, u8)| {
            let member = Member::Sequencer(SequencerIndex(seat));
            let me = Identity { network: replica.network().id, member, keypair: *keypair };
            let service = SignerService {
                cosigner: Arc::new(Cosigner::new(me.clone())),
                replica: replica.clone(),
                feed: feed.clone(),
                keelchain: keelchain.clone(),
                funding: Default::default(),
                ejections: Default::default(),
                monitor: monitor.clone(),
                workers: Workers::new(std::num::NonZero::<usize>::MIN),
            };
            cosigner::routes(me, replica.clone(), Arc::new(service))
        };
        self.signers = self.keypairs.iter().zip(0..).map(routes).collect();
        self.serve();
    }

    /// Offers no attested checkpoint, so that no light operator can become full.
    pub fn withhold_checkpoints(&mut self) {
        let none = wire::frames(&[None::<quay_proof::CertifiedHeader>]);
        self.serve_with(|honest| {
            let none = none.clone();
            let offers = post(async || none);
            Router::new().route(wire::AttestedCheckpoint::PATH, offers).fallback_service(honest)
        });
    }

    /// Answers every follower with a certified block whose header `spoil` has made false.
    pub fn serve_an_invalid_block(&mut self, spoil: fn(&mut quay_state::Header)) {
        let parent = self.replica.head().executed;
        let built = self.replica.build(&parent, 0, SequencerIndex(0), None, Vec::new());
        let mut block = built.unwrap().block;
        spoil(&mut block.header);
        self.serve_in_place_of_blocks(wire::frames(&[self.certified(block)]));
    }

    pub fn serve_in_place_of_blocks(&mut self, frame: bytes::Bytes) {
        self.serve_with(|honest| {
            let frame = frame.clone();
            Router::new().route(Follow::PATH, post(async || frame)).fallback_service(honest)
        });
    }

    fn serve_with(&mut self, wrap: impl Fn(Router) -> Router) {
        self.go_silent();
        let servers = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap();
        for node in self.bridge.cluster.nodes_of(SEQUENCER) {
            let (address, replica) = (self.bridge.cluster.address(node), self.replica.clone());
            let _entered = servers.enter();
            let door = self.door.clone();
            let signer = self.signers.get(node.index).cloned().unwrap_or_default();
            let router =
                wrap(quay_api::router(replica, door, &Monitor::new("captor")).merge(signer));
            let keypair = cosigner::keypair(&secret(&self.bridge, node));
            let own = node_runtime::Credentials::of_member(None, keypair, |_| None);
            servers.spawn(async move {
                let listener = node_runtime::listen(address).unwrap();
                node_runtime::serve_with(listener, own, router, Shutdown::new()).await
            });
        }
        self.servers = Some(servers);
    }

    pub fn go_silent(&mut self) {
        tokio::task::block_in_place(|| drop(self.servers.take()));
    }

    /// Mines a block, and returns the true facts of the next block that Quay hasn't seen.
    pub async fn mine_and_look(&mut self) -> Facts {
        self.bridge.controls.mine(1).await.unwrap();
        let keelchain = &self.bridge.keelchain;
        let next = |view: &View| view.tip().map_or(view.first().0, |tip| tip.height.0 + 1);
        while let Some(block) = keelchain.block_at(next(&self.view)).await.unwrap() {
            self.view.connect(&keelchain.block(block.hash).await.unwrap());
        }
        self.news().unwrap()
    }

    /// The true facts of the next block that was looked at and that Quay hasn't seen.
    pub fn news(&self) -> Option<Facts> {
        self.view.news(self.replica.head().state()).unwrap()
    }

    /// Adds a block, no earlier than `time_ms`.
    pub fn certify(&self, facts: Option<&Facts>, time_ms: u64) {
        self.certify_with(facts, time_ms, Vec::new());
    }

    pub fn certify_with(&self, facts: Option<&Facts>, time_ms: u64, requests: Vec<Request>) {
        let (parent, facts) =
            (self.replica.head().executed, facts.map(|it| codec::encode(it).into()));
        let built = self.replica.build(&parent, time_ms, SequencerIndex(0), facts, requests);
        self.replica.confirm(vec![self.certified(built.unwrap().block)]).unwrap();
    }

    /// Adds a block whose root and entry in the bridge log are of the state as `forge` leaves it.
    pub fn certify_forged(&self, forge: impl FnOnce(&mut State)) {
        let head = self.replica.head();
        let mut state = head.state().clone();
        forge(&mut state);
        let parent = replica::Head::saved(head.certified().unwrap(), state).executed;
        let built = self.replica.build(&parent, 0, SequencerIndex(0), None, Vec::new());
        self.replica.confirm(vec![self.certified(built.unwrap().block)]).unwrap();
    }

    pub fn certified(&self, block: Block) -> Run {
        let (network, view) = (self.replica.network(), block.header.height.0);
        let certificate = Certificate::sign(network, &block.digest(), view, &self.seeds);
        Run { blocks: vec![block], certificate }
    }

    /// Adds a block, and waits until the operator has executed it.
    pub async fn tell(&self, facts: &Facts) {
        self.certify(Some(facts), 0);
        self.until_heard().await;
    }

    pub async fn until_heard(&self) {
        self.until_heard_by(GUARD).await;
    }

    pub async fn until_heard_by(&self, node: NodeId) {
        let height = self.replica.head().height().0;
        until("the operator follow", async || {
            let health = self.bridge.cluster.health(node).await;
            health.is_ok_and(|it| it.details.get("height").is_some_and(|it| *it == height))
        })
        .await;
    }

    pub async fn until_alarm(&self, alarm: &str, words: &str) {
        until(alarm, async || {
            self.bridge
                .cluster
                .health(GUARD)
                .await
                .is_ok_and(|it| it.alarms.get(alarm).is_some_and(|why| why.contains(words)))
        })
        .await;
    }

    pub fn lot(&self) -> &Lot {
        self.genesis.lots.get(&LOT).unwrap()
    }

    /// Facts that say that the lot was spent at height 0, which makes Quay drop its graph.
    pub async fn lie_about_the_lot(&mut self) -> Facts {
        let mut facts = self.mine_and_look().await;
        let by = Mined { txid: Txid::all_zeros(), height: Default::default() };
        facts.spends.push(Spend {
            by,
            outpoints: vec![self.lot().output.outpoint],
            refunds: Vec::new(),
        });
        facts
    }

    pub fn seal(&self, draft: Draft) -> Transaction {
        let (sealer, sighashes) =
            (self.genesis.founding_context().sealer(), draft.seal_sighashes());
        let shares = self.keypairs.iter().map(|it| sealer.share(it, &sighashes).unwrap());
        draft.attach_seal(&sealer.combine(shares).unwrap()).unwrap().finish().unwrap()
    }

    /// Mines Quay's own Claim on the lot, of which Quay's state says nothing. Returns the Take
    /// connector.
    pub async fn claim(&self) -> OutPoint {
        self.claim_on(self.lot()).await
    }

    pub async fn claim_on(&self, lot: &Lot) -> OutPoint {
        let graph = self.genesis.escape_graph(lot).unwrap();
        let (tree, index) = self.genesis.stake_output_of(lot, Claimant::Quay).unwrap();
        let branches = tree.branches(self.genesis.founding_context(), index).unwrap();
        for draft in branches.into_iter().chain([graph.claim().clone()]) {
            if self.bridge.keelchain.transaction(draft.txid()).await.unwrap().is_none() {
                self.bridge.keelchain.send(&self.seal(draft)).await.unwrap();
                self.bridge.controls.mine(1).await.unwrap();
            }
        }
        graph.take_connector().outpoint
    }

    /// Waits out the timelock, and says whether Keelchain then takes the Escape.
    pub async fn escapes(&self) -> bool {
        self.bridge.controls.mine(self.genesis.params().escape_blocks.into()).await.unwrap();
        let signatures = self.genesis.graphs.get(&LOT).unwrap().escapes[0];
        let escape = self.genesis.escape_graph(self.lot()).unwrap().escape(&signatures).unwrap();
        self.bridge.keelchain.send(&self.seal(escape)).await.is_ok()
    }

    pub async fn assert_claim_is_vetoed(&self) {
        let take_connector = self.claim().await;
        let is_spent =
            async || self.bridge.keelchain.spenders(&[take_connector]).await.unwrap()[0].is_some();
        until("a Veto", is_spent).await;
        assert!(!self.escapes().await);
    }
}

impl Drop for Captors {
    fn drop(&mut self) {
        self.go_silent();
    }
}
