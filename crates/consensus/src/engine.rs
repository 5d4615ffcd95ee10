//! Puts the engine's parts together.

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use commonware_broadcast::buffered;
use commonware_consensus::Reporters;
use commonware_consensus::marshal::resolver::p2p as repair;
use commonware_consensus::marshal::standard::Inline;
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy};
use commonware_consensus::types::Epoch;
use commonware_cryptography::Signer;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Blocker, Provider, Receiver, Sender};
use commonware_parallel::Sequential;
use commonware_runtime::{Clock, Handle, Metrics, Spawner, Storage};
use commonware_storage::{archive, journal};
use commonware_utils::NonZeroDuration;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand_core::CryptoRng;
use tokio::sync::watch;

use crate::links::by_seat;
use crate::observer::{Observer, Shared};
use crate::pace::{Pace, Paced, measure_round_trips};
use crate::rejoin::{Doubt, Exchange, Guard, Primed, Standing};
use crate::stores::{BUFFER_BYTES, EPOCHS, MAILBOX_MESSAGES, Marshal, Stores, VIEWS_KEPT};
use crate::turns::Turns;
use crate::{
    Application, Block, BlockFormat, Chain, Channel, Evidence, Inbox, Links, Member, Outbox,
    Scheme, Status, Taps, Timing,
};

/// How long one peer gets to supply a missing block or certificate, before another is asked.
const FETCH_TIMEOUT: Duration = Duration::from_millis(500);
const FETCH_RETRY: Duration = Duration::from_millis(50);
/// Proposals held from each peer until their view comes.
const BLOCKS_HELD_A_PEER: usize = 4;

/// The clock, disk, tasks and randomness that the engine runs on: tokio's, or the simulator's.
pub trait Runtime: Clock + CryptoRng + Metrics + Spawner + Storage {}

impl<E: Clock + CryptoRng + Metrics + Spawner + Storage> Runtime for E {}

/// What the engine needs to start.
pub struct Config {
    /// Who this sequencer is.
    pub member: Member,
    /// The length of a turn, and the timeouts.
    pub timing: Timing,
    /// How to read blocks.
    pub format: BlockFormat,
    /// The block at height 0.
    pub genesis: Block,
    /// What the names of its stores begin with.
    pub disk: String,
    /// Evidence that earlier runs saved.
    pub evidence: Vec<Evidence>,
}

/// Why the engine can't start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The log of votes is damaged.
    #[error("can't read the log of votes: {0}")]
    Votes(#[from] journal::Error),
    /// The store of blocks is damaged.
    #[error("can't open the store of blocks: {0}")]
    Blocks(#[from] archive::Error),
}

/// Rejoins the network and votes. The future ends only if a part of the engine stops.
pub type Run = Box<dyn FnOnce(Arc<dyn Application>) -> BoxFuture<'static, ()> + Send>;

/// An engine that serves its blocks, and has not begun to vote.
pub struct Started {
    /// The confirmed blocks.
    pub chain: Chain,
    /// See [`Channel::Requests`].
    pub requests: (Outbox, Inbox),
    /// See [`Channel::Snapshots`].
    pub snapshots: (Outbox, Inbox),
    /// See [`Taps`].
    pub taps: Taps,
    /// See [`Run`].
    pub run: Run,
}

/// Opens the engine's stores and connects its parts to `links`.
pub async fn start<E, S, R, P, B>(
    context: E,
    config: Config,
    mut links: Links<S, R, P, B>,
) -> Result<Started, StartError>
where
    E: Runtime,
    S: Sender<PublicKey = PublicKey>,
    R: Receiver<PublicKey = PublicKey>,
    P: Provider<PublicKey = PublicKey>,
    B: Blocker<PublicKey = PublicKey>,
{
    let committee = config.member.committee.clone();
    let me = config.member.key.public_key();
    let taps = links.taps(&committee);
    let stores = Stores::new(&config.disk, committee.seats().len());
    let standing = Standing::genesis(config.timing.views_a_turn());
    let standing = standing.with_log(context.child("log"), &stores).await?;
    let evidence = Arc::new(config.evidence.clone());
    let status = watch::Sender::new(Status { evidence, ..Status::default() });

    let spreading = buffered::Config {
        public_key: me.clone(),
        mailbox_size: MAILBOX_MESSAGES,
        deque_size: BLOCKS_HELD_A_PEER,
        priority: true,
        codec_config: config.format,
        peer_provider: links.peers.clone(),
        strategy: Sequential,
    };
    let (spreader, proposals) = buffered::Engine::new(context.child("proposals"), spreading);
    let repairing = repair::Config {
        public_key: me,
        peer_provider: links.peers.clone(),
        blocker: links.blocker.clone(),
        mailbox_size: MAILBOX_MESSAGES,
        fetch_timeout: NonZeroDuration::new_panic(FETCH_TIMEOUT),
        fetch_retry_delay: FETCH_RETRY,
        priority_requests: false,
        priority_responses: false,
    };
    let pace = Pace::new(context.current());
    let paced = Paced::new(context.child("repair"), pace.clone());
    let repairer = repair::init(paced, repairing, links.take(Channel::BlockRepair));
    let (verifier, genesis) = (Scheme::verifier(&committee), config.genesis.clone());
    let (store, marshal) =
        stores.marshal(context.child("store"), verifier, config.format, genesis).await?;
    let (chain, deliveries) = Chain::new(committee.clone(), marshal.clone(), &status);
    let parts = vec![
        spreader.start(links.take(Channel::Blocks)),
        store.start(deliveries, proposals, repairer),
    ];

    let requests = by_seat(&committee, links.take(Channel::Requests));
    let snapshots = by_seat(&committee, links.take(Channel::Snapshots));
    let standing = Arc::new(Mutex::new(standing));
    let voter = Voter { context, pace, config, stores, marshal, standing, status, parts };
    let run = Box::new(|application| voter.run(application, links).map(drop).boxed());
    Ok(Started { chain, requests, snapshots, taps, run })
}

/// The half of the engine that signs.
struct Voter<E> {
    context: E,
    pace: Pace,
    config: Config,
    stores: Stores,
    marshal: Marshal,
    standing: Arc<Mutex<Standing>>,
    status: watch::Sender<Status>,
    parts: Vec<Handle<()>>,
}

impl<E: Runtime> Voter<E> {
    async fn run<S, R, P, B>(
        mut self,
        application: Arc<dyn Application>,
        mut links: Links<S, R, P, B>,
    ) -> Option<()>
    where
        S: Sender<PublicKey = PublicKey>,
        R: Receiver<PublicKey = PublicKey>,
        B: Blocker<PublicKey = PublicKey>,
    {
        let (guard, proven) = self.rejoin(links.take(Channel::Rejoin)).await?;
        let Self { context, pace, config, stores, marshal, standing, status, mut parts } = self;
        let Config { member, timing, genesis, .. } = config;
        let committee = &member.committee;

        let turns =
            Turns::new(application, committee.clone(), guard.clone(), (timing, pace.clone()));
        let inline = Inline::new(context.child("blocks"), turns, marshal, EPOCHS);
        let observer = Observer::new(
            (context.child("observer"), pace.clone()),
            (&member, timing),
            (guard.clone(), standing),
            status,
        );
        let observer = Arc::new(Mutex::new(observer));
        let (echoes, listener) =
            (by_seat(committee, links.take(Channel::Echoes)), observer.clone());
        let (quorum, report) = (committee.quorum(), move |trip| listener.lock().measured(trip));
        let measure = move |clock| measure_round_trips(clock, echoes, quorum, report);
        parts.push(context.child("echoes").spawn(measure));
        // A restart of all skips two turns, and dead leaders may come on top of those.
        let skips_max = NonZeroU64::MIN.saturating_add(2 * committee.seats().len() as u64);
        let voting = simplex::Config {
            scheme: Scheme::signer(&member, guard),
            elector: timing.rotation(),
            blocker: links.blocker.clone(),
            automaton: inline.clone(),
            relay: inline.clone(),
            reporter: Reporters::from((Shared(observer), inline)),
            track_historical_votes: true,
            strategy: Sequential,
            partition: stores.vote_log(),
            mailbox_size: MAILBOX_MESSAGES,
            epoch: Epoch::zero(),
            floor: match proven.finalization() {
                Some(finalization) => Floor::Finalized(finalization.clone()),
                None => Floor::Genesis(genesis.id.digest.into()),
            },
            replay_buffer: BUFFER_BYTES,
            write_buffer: BUFFER_BYTES,
            page_cache: stores.page_cache,
            leader_timeout: timing.leader_timeout,
            certification_timeout: timing.view_timeout(),
            timeout_retry: Timing::RETRY,
            view_retention: VIEWS_KEPT,
            skip: SkipPolicy::Enabled {
                timeout: timing.silence(),
                budget: SkipBudget::Fixed(skips_max),
            },
            fetch_timeout: NonZeroDuration::new_panic(FETCH_TIMEOUT),
            fetch_retry_delay: FETCH_RETRY,
            forward: ForwardPolicy::Disabled,
        };
        let (to_peers, from_peers) = links.take(Channel::Certificates);
        let paced = Paced::new(context.child("simplex"), pace);
        parts.push(simplex::Engine::new(paced, voting).start(
            links.take(Channel::Votes),
            (to_peers, Primed::new(&member.key.public_key(), &proven, from_peers)),
            links.take(Channel::CertificateRepair),
        ));
        futures::future::select_all(parts).await.0.ok()
    }

    /// Waits for the peers' answers, and returns the guard on the key and what they proved.
    async fn rejoin(
        &mut self,
        (sender, receiver): (
            impl Sender<PublicKey = PublicKey>,
            impl Receiver<PublicKey = PublicKey>,
        ),
    ) -> Option<(Guard, Standing)> {
        let Config { member, timing, .. } = &self.config;
        let (committee, own) = (member.committee.clone(), self.standing.clone());
        let mut exchange = Exchange { committee, own, sender, receiver };
        let proven = exchange.ask(&mut self.context).await?;
        self.parts.push(self.context.child("rejoin").spawn(|_| exchange.serve()));

        let frontier = proven.view();
        let level = self.standing.lock().is_level_with(&proven);
        tracing::info!(%frontier, level, "peers have answered");
        self.status.send_modify(|status| status.frontier = Some(frontier.get()));
        let guard = Guard::default();
        guard.set(Doubt::new(frontier, timing.views_a_turn()));
        let (waiting, wait) =
            (guard.clone(), if level { Duration::ZERO } else { timing.patience() });
        self.context.child("patience").spawn(async move |context| {
            context.sleep(wait).await;
            waiting.update(Doubt::trust_log);
        });
        Some((guard, proven))
    }
}
