//! A leader can keep its own blocks from having certificates, so that they reach followers as one run.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bitcoin::secp256k1::schnorr::Signature;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{Nullify, Vote};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_cryptography::sha256::Digest;
use commonware_utils::ordered::Set;
use consensus::{Ancestry, Application, Block, Channel, Opening, Seat, Taps, ViewStage};
use futures::FutureExt;
use futures::future::BoxFuture;
use node_runtime::{Monitor, Shutdown};
use quay_client::Client;
use quay_state::bridge::{BridgeAction, LotId};
use quay_state::{Amount, Nonce, QuayHeight, codec};
use replica::Replica;
use sequencer::{KEY_PURPOSE, Setup, blocks};
use tx_graph::{ClaimSignatures, GraphSignatures, OperatorId};

use crate::simulated::facts::bridge;
use crate::simulated::network::Network;
use crate::simulated::quay::{Conduct, LONG_TURN_MS, honest, simulate_from};

const CHEAT: usize = 0;
/// As many as a quorum can do without, so that nobody takes the view for lost.
const DUPED: [Seat; 3] = [Seat(1), Seat(2), Seat(3)];

/// In its turn, tells three voters that it gives up a view, and keeps its own votes to finalize. The
/// three then finalize nothing in that turn, though they go on notarizing. It fills every block with
/// free duties. It signs no two votes that conflict.
struct Hoarder {
    honest: Arc<dyn Application>,
    setup: Setup,
    taps: Taps,
    network: Network,
    /// How many more blocks to fill.
    to_fill: Arc<AtomicUsize>,
}

impl Hoarder {
    fn give_up(&self, stage: ViewStage) {
        let (network, secret) = (self.setup.replica.network(), &self.setup.secret);
        let keys = network.sequencers.iter().map(|key| PublicKey::decode(key.0.encode()).unwrap());
        let private = PrivateKey::decode(secret.derive(KEY_PURPOSE).encode()).unwrap();
        let namespace = quay_proof::vote_namespace(network);
        let key = Scheme::signer(&namespace, Set::from_iter_dedup(keys), private).unwrap();
        let round = Round::new(Epoch::new(stage.epoch), View::new(stage.view));
        let vote = Vote::<_, Digest>::Nullify(Nullify::sign::<Digest>(&key, round).unwrap());
        DUPED.iter().for_each(|&seat| self.taps.outbox(Channel::Votes).send(seat, vote.encode()));
    }

    fn filled(&self, block: &Block) -> Block {
        let Setup { replica, secret, .. } = &self.setup;
        let (header, key) = (blocks::decode(block).header, sequencer::account_key(secret));
        let junk = Signature::from_slice(&[1; 64]).unwrap();
        let claim = ClaimSignatures { take: junk, challenge: [junk; 2], veto: None };
        let claims = (0..240).map(|id| (OperatorId(id), claim)).collect();
        let signatures = Arc::new(GraphSignatures { claims, escapes: Vec::new() });
        let action = BridgeAction::StoreGraph { lot: LotId(0), signatures };
        let duty = |nth| {
            let nonce = Nonce(header.height.0 * 100 + nth);
            key.sign(replica.network().id, nonce, Amount::ZERO, action.clone().into())
        };
        let parent = replica.executed(&header.parent).unwrap();
        let built =
            replica.build(&parent, header.time_ms, header.proposer, None, (0..90).map(duty));
        blocks::encode(&built.unwrap().block)
    }
}

impl Application for Hoarder {
    fn propose(
        &self,
        stage: ViewStage,
        parent: Ancestry,
        it: Opening,
    ) -> BoxFuture<'_, Option<Block>> {
        async move {
            let left = self.to_fill.load(Ordering::Relaxed);
            if left == 0 {
                return self.honest.propose(stage, parent, it).await;
            }
            if self.network.wires.lock().withholding.insert(CHEAT) {
                self.give_up(stage);
            }
            let at_once = Opening::AT_ONCE;
            let block = self.honest.propose(stage, parent, at_once).await?;
            self.to_fill.store(left - 1, Ordering::Relaxed);
            Some(self.filled(&block))
        }
        .boxed()
    }

    fn verify(&self, stage: ViewStage, ancestry: Ancestry) -> BoxFuture<'_, bool> {
        self.honest.verify(stage, ancestry)
    }
}

/// Has one cheat of twelve fill `blocks` blocks in a row, and then a follower read an honest copy.
fn follow_after_a_run_of(blocks: usize) {
    simulate_from(bridge(), 12, LONG_TURN_MS, async |mut quay| {
        let (to_fill, network) = (Arc::<AtomicUsize>::default(), quay.network.clone());
        let order = to_fill.clone();
        let conduct: Conduct = Arc::new(move |node, setup, taps| {
            let (setup, network, to_fill) = (setup.clone(), network.clone(), order.clone());
            Arc::new(Hoarder { honest: honest(node), setup, taps, network, to_fill })
        });
        quay.conduct.insert(CHEAT, conduct);
        quay.launch().await;
        quay.traffic.lock().is_paused = true;
        to_fill.store(blocks, Ordering::Relaxed);
        while to_fill.load(Ordering::Relaxed) > 0 {
            quay.pass_ms(100).await;
        }
        quay.progress(blocks as u64 + 10).await;
        assert!(quay.equivocators().is_empty(), "the cheat left evidence");

        let copies = (1..12).map(|machine| quay.running[&machine].setup.replica.clone());
        let copies = Vec::from_iter(copies);
        for copy in &copies {
            let runs = copy.runs_after(QuayHeight::GENESIS, usize::MAX).unwrap();
            let longest = runs.iter().max_by_key(codec::encoded_bytes).unwrap();
            let mib = codec::encoded_bytes(longest) >> 20;
            print!("{} blocks and {mib} MiB; ", longest.blocks.len());
        }
        println!("are the longest runs of the honest sequencers");
        let genesis = quay.genesis.clone();
        let follow =
            move || tokio::runtime::Runtime::new().unwrap().block_on(follow(genesis, copies));
        let (reached, goal) = std::thread::spawn(follow).join().unwrap();
        assert!(reached >= goal, "after 60 s the follower is at height {reached} of {goal}");
    });
}

/// How far a follower of `copies` gets over real sockets, and how far it should.
async fn follow(genesis: quay_state::Genesis, copies: Vec<Replica>) -> (QuayHeight, QuayHeight) {
    let goal = copies.iter().map(|copy| copy.head().height()).min().unwrap();
    let network = copies[0].network().clone();
    let nowhere = Client::new(network.clone(), ["http://127.0.0.1:1"]).unwrap();
    let serve = |copy: Replica| {
        let sink = Arc::new(follower::Forwarder::new(copy.clone(), nowhere.clone()));
        let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let router = quay_api::router(copy, sink, &Monitor::new("test"));
        tokio::spawn(node_runtime::serve(listener, router, Shutdown::new()));
        url
    };
    let client = Client::new(network, copies.into_iter().map(serve)).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let follower = Replica::open(folder.path(), &genesis, replica::Options::default()).unwrap();
    tokio::spawn(follower::follow(follower.clone(), client, &Monitor::new("test")));
    let mut heads = follower.watch();
    let caught_up = heads.wait_for(|head| head.height() >= goal);
    let _in_time = tokio::time::timeout(Duration::from_secs(60), caught_up).await.is_ok();
    (follower.head().height(), goal)
}

#[test]
fn followers_get_past_eight_full_blocks_that_share_a_certificate() {
    follow_after_a_run_of(8);
}

#[test]
fn followers_get_past_seventeen_full_blocks_that_share_a_certificate() {
    follow_after_a_run_of(17);
}
