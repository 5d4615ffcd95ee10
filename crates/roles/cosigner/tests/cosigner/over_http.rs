//! Sequencers' routes on real sockets, each with a replica that starts at the world's state.

use std::{collections::BTreeMap, net::SocketAddr, num::NonZeroUsize, sync::Arc, time::Duration};

use bitcoin::{Amount, TxOut, Txid, hashes::Hash};
use cosigner::{
    Answer, Call, CallError, Cosigner, Envelope, Identity, Peers, Refusal, Respond, SealError,
    SignerService, Workers,
};
use futures::{FutureExt, future::BoxFuture};
use keel_client::Controls;
use node_runtime::{Monitor, Shutdown};
use quay_state::{
    Genesis, QuayHeight,
    bridge::{Approval, BatchId, Member},
};
use replica::{Options, Replica};
use testkit::world::{World, coins};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::Semaphore,
    task::JoinSet,
};
use tx_graph::{Coin, OperatorId};

use crate::cosigner::table::{feed_of, identities, operator, sequencer};

/// Answers at once with a share that is well formed and wrong.
struct Forger(Identity);

impl Respond for Forger {
    fn respond(&self, _: Envelope) -> BoxFuture<'_, Result<Answer, Refusal>> {
        let message = signing::Message { sighash: Hash::all_zeros(), tweak: None };
        let signatures = signing::sign(&self.0.keypair, &[message]).unwrap();
        async { Ok(Answer::Seal(vec![tx_graph::SealShare { sequencer: 0, signatures }])) }.boxed()
    }
}

/// Sequencer 0 forges. Operator 0 has an approved Payout, whose funding is only in the mempool.
pub struct Network {
    world: World,
    pub replica: Replica,
    monitor: Monitor,
    identities: BTreeMap<Member, Identity>,
    pub urls: Vec<(Member, String)>,
    pub payout: Approval,
    pub controls: Controls,
    _held: (keelchain::Node, tempfile::TempDir),
}

impl Network {
    pub async fn start() -> Self {
        let (mut world, keelchain) =
            (World::new(), keelchain::Node::start(keelchain::Config::for_tests()).unwrap());
        let (controls, value) = (Controls::new(keelchain.control_url()), coins(5));
        let script_pubkey =
            world.cast.context.wallet(OperatorId(0)).unwrap().script_pubkey().into();
        let outpoint = controls.faucet(&[TxOut { value, script_pubkey }]).await.unwrap()[0];
        let withdrawal = world.withdraw(Amount::ONE_BTC);
        world.mine(2);
        let batch = world.batch_of(withdrawal);
        let txid = world.payout(0, batch, Coin { outpoint, value }).unwrap().compute_txid();

        let folder = tempfile::tempdir().unwrap();
        let genesis = Genesis::new(world.state.rules().clone(), &world.state);
        let replica = Replica::open(folder.path(), &genesis, Options::default()).unwrap();
        let (identities, monitor) =
            (identities(&world, replica.network().id), Monitor::new("test"));
        let mut urls = Vec::new();
        for index in 0..4 {
            let me = identities[&sequencer(index)].clone();
            let signer_service = SignerService {
                cosigner: Arc::new(Cosigner::new(me.clone())),
                replica: replica.clone(),
                feed: feed_of(&world),
                keelchain: keel_client::Client::new(keelchain.rpc_url()),
                monitor: monitor.clone(),
                funding: Default::default(),
                ejections: Default::default(),
                workers: Workers::new(NonZeroUsize::MIN),
            };
            let responder: Arc<dyn Respond> =
                if index == 0 { Arc::new(Forger(me.clone())) } else { Arc::new(signer_service) };
            let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
            urls.push((me.member, format!("http://{}", listener.local_addr().unwrap())));
            let own = cosigner::credentials(None, me.keypair, replica.clone());
            let routes = cosigner::routes(me, replica.clone(), responder);
            tokio::spawn(node_runtime::serve_with(listener, own, routes, Shutdown::new()));
        }
        let (payout, _held) = (Approval::Attempt { batch, txid }, (keelchain, folder));
        Self { world, replica, monitor, identities, urls, payout, controls, _held }
    }

    pub fn operator(&self) -> Identity {
        self.identities[&operator(0)].clone()
    }

    pub fn peers_of(&self, member: Member) -> Peers {
        Peers::new(self.identities[&member].clone(), &self.world.state, self.urls.clone()).unwrap()
    }

    /// One more server with `member`'s key, which has room for so many connections.
    pub fn serve_forger(&self, member: Member, connections_max: usize) -> SocketAddr {
        let (me, stop) = (self.identities[&member].clone(), Shutdown::new());
        let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        let own = cosigner::credentials(None, me.keypair, self.replica.clone());
        let routes = cosigner::routes(me.clone(), self.replica.clone(), Arc::new(Forger(me)));
        tokio::spawn(node_runtime::serve_at_most(connections_max, listener, own, routes, stop));
        address
    }

    async fn call(&self, me: Identity, height: u64, call: Call) -> Result<Answer, CallError> {
        Peers::new(me, &self.world.state, self.urls.clone())
            .unwrap()
            .call(sequencer(1), QuayHeight(height), call)
            .await
    }
}

#[tokio::test]
async fn a_payout_is_sealed_once_its_funding_is_confirmed_despite_a_forged_share() {
    let mut network = Network::start().await;
    let (head, peers) = (network.replica.head(), network.peers_of(operator(0)));
    let Err(SealError::NoQuorum(failures)) = peers.seal(&head, network.payout).await else {
        panic!("sealed with unconfirmed funding")
    };
    assert!(
        failures
            .iter()
            .any(|it| matches!(it.1, CallError::Refused(Refusal::FundingUnconfirmed(_))))
    );

    network.controls.mine(1).await.unwrap();
    let draft = peers.seal(&head, network.payout).await.unwrap().remove(0);
    let (prevouts, world) = (draft.prevouts(), &mut network.world);
    keelchain::script::verify(&world.signed(draft, 0).finish().unwrap(), &prevouts).unwrap();

    let invented = Call::Seal(Approval::Attempt { batch: BatchId(0), txid: Txid::all_zeros() });
    let answer = network.call(network.operator(), 0, invented).await;
    assert_eq!(answer, Err(CallError::Refused(Refusal::NotApproved)));
}

#[tokio::test]
async fn a_call_must_come_from_its_callers_key_and_be_for_this_node_and_network() {
    let network = Network::start().await;
    let (me, refused) = (network.operator(), Err(CallError::Refused(Refusal::Unauthenticated)));
    assert_eq!(network.call(me.clone(), 0, Call::Heartbeat).await, Ok(Answer::Heartbeat));
    let impostors = [
        Identity { keypair: testkit::keypair("stranger"), ..me.clone() },
        Identity { member: sequencer(0), ..me.clone() },
        Identity { member: operator(77), ..me.clone() },
        Identity { network: quay_state::NetworkId([7; 32]), ..me.clone() },
    ];
    for impostor in impostors {
        assert_eq!(network.call(impostor, 0, Call::Heartbeat).await, refused);
    }
    let url = &network.urls[1].1;
    let body = quay_state::codec::encode(&me.envelope(QuayHeight(0), Call::Heartbeat));
    let in_the_clear = tls::client().build().unwrap().post(format!("{url}/v1/cosign")).body(body);
    let answer = in_the_clear.send().await.unwrap().bytes().await.unwrap();
    let answer: Result<Answer, Refusal> = quay_state::codec::decode(&answer).unwrap();
    assert_eq!(answer, Err(Refusal::Unauthenticated));

    let misled = Peers::new(me, &network.world.state, [(sequencer(2), url)]).unwrap();
    let answer = misled.call(sequencer(2), QuayHeight(0), Call::Heartbeat).await;
    assert_eq!(answer, Err(CallError::OtherKey));
}

#[tokio::test]
async fn a_node_that_is_too_far_behind_to_know_a_newcomer_says_that_it_is_behind() {
    let network = Network::start().await;
    let newcomer = Identity { member: operator(77), ..network.operator() };
    let answer = network.call(newcomer, 1, Call::Heartbeat).await;
    assert_eq!(answer, Err(CallError::Refused(Refusal::Behind)));
}

#[tokio::test]
async fn a_node_that_is_behind_its_caller_or_not_ready_seals_nothing() {
    let network = Network::start().await;
    network.controls.mine(1).await.unwrap();
    let seal = |height| network.call(network.operator(), height, Call::Seal(network.payout));
    let behind = Err(CallError::Refused(Refusal::Behind));
    assert!(seal(0).await.is_ok());
    assert_eq!(seal(1).await, behind);
    network.monitor.condition("caught_up");
    assert_eq!(seal(0).await, behind);
}

#[tokio::test]
async fn strangers_that_never_finish_their_calls_are_dropped_and_keep_no_member_out() {
    const BODY_BYTES: usize = 256 << 10;
    let network = Network::start().await;
    let address = network.urls[1].1.trim_start_matches("http://");
    let mut unfinished =
        format!("POST /v1/cosign HTTP/1.1\r\ncontent-length: {BODY_BYTES}\r\n\r\n").into_bytes();
    unfinished.extend([0; BODY_BYTES - 1]);
    let mut strangers = Vec::new();
    for _ in 0..400 {
        let mut stranger = TcpStream::connect(address).await.unwrap();
        let _dropped_already = stranger.write_all(&unfinished).await;
        strangers.push(stranger);
    }
    let dropped = tokio::time::timeout(Duration::from_secs(30), strangers[0].read_u8()).await;
    assert!(dropped.is_ok(), "the node holds 100 MiB for strangers");
    assert_eq!(network.call(network.operator(), 0, Call::Heartbeat).await, Ok(Answer::Heartbeat));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_that_ask_for_a_seal_without_end_keep_no_other_from_getting_it() {
    let network = Network::start().await;
    network.controls.mine(1).await.unwrap();
    let (mut flood, answered) = (JoinSet::new(), Arc::new(Semaphore::new(0)));
    for (cheat, calls) in [(operator(1), 80), (operator(2), 80), (sequencer(0), 600)] {
        let peers = network.peers_of(cheat);
        for _ in 0..calls {
            let (peers, answered, payout) = (peers.clone(), answered.clone(), network.payout);
            flood.spawn(async move {
                loop {
                    let answer = peers.call(sequencer(1), QuayHeight(0), Call::Seal(payout)).await;
                    answered.add_permits(answer.is_ok().into());
                }
            });
        }
    }
    let _under_way = answered.acquire_many(1_000).await.unwrap();
    let peers = network.peers_of(operator(0));
    peers.seal(&network.replica.head(), network.payout).await.unwrap();
}
