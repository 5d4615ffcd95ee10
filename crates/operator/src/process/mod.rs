//! The operator as a process: its parts, and how they are put together.

mod driver;
mod gauges;
mod logbook;
mod lookout;
mod performer;
mod probe;
mod seating;
mod sentry;
mod shares;
mod signposts;

use std::{
    collections::BTreeMap, num::NonZero, panic::AssertUnwindSafe, path::Path, sync::Arc,
    time::Duration,
};

use anyhow::Context;
use cosigner::{Cosigner, Desk, Feed, Identity, Peers, Respond, Workers};
pub use driver::{Conduct, Honest};
use futures::FutureExt;
pub use gauges::SeedCount;
use graph::OperatorId;
use ledger::{AccountKey, SequencerIndex, Signer, State, bridge::Member};
pub use logbook::Logbook;
use node::{Alarm, Monitor, Secret, Shutdown};
use replica::Replica;
use tokio::sync::watch;
use watcher::{Mirror, OpenClaim, Source, Watcher};

use self::{
    seating::Unseated,
    sentry::{Pulse, Sentry},
};
use crate::{Config, Keys, Operator, founders::Founders};

/// Names the key of the account that signs an operator's requests.
pub const KEY_PURPOSE: &str = "quay operator";
/// A call that takes longer is given up and made afresh, from newer facts.
const KEELCHAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// How often to look for operators' new addresses.
const ADDRESS_PAUSE: Duration = Duration::from_secs(1);

/// The key of an operator's account on Quay.
pub fn account_key(secret: &Secret) -> AccountKey {
    AccountKey::from_seed(secret.derive(KEY_PURPOSE))
}

/// The operator as a process, until SIGINT or SIGTERM.
pub fn main(config_file: &Path) -> anyhow::Result<()> {
    let config = Config::load(config_file)?;
    node::logs::init(&config.log)?;
    node::run(config.threads, async |shutdown| run(config, shutdown).await)
}

/// Runs an operator until `shutdown`.
pub async fn run(config: Config, shutdown: Shutdown) -> anyhow::Result<()> {
    let unseated = Unseated::open(config)?;
    let Some(waited) = shutdown.run_until_cancelled(unseated.await_seat()).await else {
        return Ok(());
    };
    let node = waited.and_then(|()| Node::seat(unseated, shutdown))?;
    let (watching, open_claims) = node.watcher().start(&node.monitor);
    node.serve(Arc::new(node.desk()))?;
    tokio::select! {
        stopped = tokio::spawn(watching) => stopped?.context("the watcher stopped"),
        stopped = node.operate(Honest, open_claims) => stopped,
    }
}

/// An operator's keys and connections, following both ledgers. [`run`] adds the rest.
#[allow(missing_docs, reason = "each field is the one part of its type")]
pub struct Node {
    pub config: Config,
    pub keys: Keys,
    pub identity: Identity,
    pub signer: Arc<Signer>,
    pub replica: Replica,
    pub feed: Feed,
    pub quay: quay_client::Client,
    pub keelchain: keel_client::Client,
    pub sequencers: Peers,
    pub monitor: Monitor,
    pub shutdown: Shutdown,
    founders: Founders,
    mirror: Mirror,
    logbook: Logbook,
    shares: shares::Exchange,
    following: tokio::task::JoinHandle<Option<()>>,
}

impl Node {
    /// Opens the disk, finds the operator's seat and starts following Quay and Keelchain.
    pub fn start(config: Config, shutdown: Shutdown) -> anyhow::Result<Self> {
        Self::seat(Unseated::open(config)?, shutdown)
    }

    fn seat(unseated: Unseated, shutdown: Shutdown) -> anyhow::Result<Self> {
        let Unseated { config, secret, replica, founders } = unseated;
        let head = replica.head();
        let state = head.state();
        // Only the genesis and the rosters are read here. A snapshot can forge any other row.
        let (network, keypair) = (replica.network().clone(), cosigner::keypair(&secret));
        let Some(id) = state.latest_sitting().operator_with(keypair.x_only_public_key().0) else {
            anyhow::bail!("{} is not an operator's key on this bridge", config.key_file.display());
        };
        let identity = Identity { network: network.id, member: Member::Operator(id), keypair };
        let keys = Keys { id, keypair, veto: veto_key(&config, state, network.devnet)? };
        anyhow::ensure!(
            config.sequencers.len() == network.sequencers.len(),
            "`sequencers` must list all {} sequencers, in the order of the genesis",
            network.sequencers.len()
        );
        let urls = (0..=u8::MAX).map(SequencerIndex).map(Member::Sequencer).zip(&config.sequencers);
        let sequencers = Peers::new(identity.clone(), urls)?;
        let quay = sequencers_client(&config, &replica)?;
        let keelchain = keel_client::Client::new(&config.keelchain).with_timeout(KEELCHAIN_TIMEOUT);
        let (feed, monitor) = (Feed::new(state), Monitor::new("operator"));
        monitor.show("operator", id.0);
        let until_shutdown = shutdown.clone();
        let feeding = feed.clone().follow(keelchain.clone(), replica.clone(), monitor.clone());
        tokio::spawn(until_shutdown.clone().run_until_cancelled_owned(feeding));
        let mirror = Mirror::open(&config.data_dir.join("watcher"), NonZero::<u32>::MIN)?;
        let logbook = Logbook::open(&config.data_dir, mirror.clone())?;
        let beginning = logbook.clone().begin(keelchain.clone());
        tokio::spawn(until_shutdown.clone().run_until_cancelled_owned(beginning));
        let following = relay::follow(replica.clone(), quay.clone(), &monitor);
        let alarms = monitor.clone();
        let following = contain(following).map(move |stopped| {
            if let Err(panic) = stopped {
                alarms.raise(Alarm::QuayInvalidBlock, format!("executing it crashed: {panic}"));
            }
        });
        Ok(Self {
            following: tokio::spawn(until_shutdown.run_until_cancelled_owned(following)),
            signer: Arc::new(quay.signer(account_key(&secret))),
            shares: shares::Exchange::default(),
            mirror,
            logbook,
            founders,
            config,
            keys,
            identity,
            replica,
            feed,
            quay,
            keelchain,
            sequencers,
            monitor,
            shutdown,
        })
    }

    /// The watcher that challenges false claims, reading this node's own copy of Quay.
    pub fn watcher(&self) -> Watcher {
        let replica = self.replica.clone();
        Watcher {
            keelchain: self.keelchain.clone(),
            source: Source::Own(Arc::new(move || Arc::new(replica.head().state().clone()))),
            mirror: self.mirror.clone(),
            quay: self.quay.clone(),
            reporter: Some(self.signer.clone()),
        }
    }

    /// The signer of graphs and Sweeps.
    pub fn desk(&self) -> Desk {
        let (founders, keeper) = (self.founders.sitting.clone(), self.logbook.clone());
        let cosigner = Cosigner::new(self.identity.clone()).guarding(founders, keeper);
        Desk {
            cosigner: Arc::new(cosigner),
            replica: self.replica.clone(),
            feed: self.feed.clone(),
            keelchain: self.keelchain.clone(),
            monitor: self.monitor.clone(),
            funding: Default::default(),
            workers: Workers::new(
                NonZero::new(self.config.threads).unwrap_or(NonZero::<usize>::MIN),
            ),
        }
    }

    /// Starts serving Quay's API, `/health` and `/metrics`, with `signer` answering coordinators.
    pub fn serve(&self, signer: Arc<dyn Respond>) -> anyhow::Result<()> {
        // Users' requests get connections of their own, so that no duty waits behind them.
        let upstream = sequencers_client(&self.config, &self.replica)?;
        let sink = Arc::new(relay::Forwarder::new(self.replica.clone(), upstream));
        let router = quay_api::router(self.replica.clone(), sink, &self.monitor)
            .merge(self.shares.routes())
            .merge(cosigner::routes(self.identity.clone(), self.replica.clone(), signer));
        let listener = node::listen(self.config.api_listen)?;
        tracing::info!(operator = %self.keys.id, listen = %self.config.api_listen, "operator started");
        tokio::spawn(node::serve(listener, router, self.shutdown.clone()));
        Ok(())
    }

    /// Pays, claims and guards until shutdown. Deciding blocks the thread for a moment, so await
    /// this where the process starts, and not in a task among the ones that serve calls.
    pub async fn operate(
        &self,
        conduct: impl Conduct,
        open_claims: watch::Receiver<Arc<[OpenClaim]>>,
    ) -> anyhow::Result<()> {
        let pulse = Pulse::default();
        let sentry = Sentry::new(self, pulse.clone());
        sentry.start(self.shutdown.clone()).context("can't start the sentry")?;
        let drive = async {
            let driving = async {
                driver::Driver::new(self, conduct, open_claims)?.run(&pulse).await;
                Ok(())
            };
            if let Err(error) = contain(driving).await.flatten() {
                pulse.stop(format!("deciding crashed: {error:#}"));
            }
            std::future::pending::<()>().await;
        };
        tokio::select! {
            _ = self.shutdown.run_until_cancelled(drive) => Ok(()),
            stopped = self.read_shares() => stopped,
        }
    }

    /// Reads the other operators' shares of Vetoes, at the addresses that they last gave.
    async fn read_shares(&self) -> anyhow::Result<()> {
        let (mut known, mut _readers) = (BTreeMap::new(), None);
        loop {
            let head = self.replica.head();
            let mut peers: BTreeMap<_, _> =
                (0..).map(OperatorId).zip(self.config.operators.iter().cloned()).collect();
            for (id, operator) in head.state().operators.iter() {
                let url = operator.url.clone().filter(|url| shares::address(url).is_ok());
                peers.extend(url.map(|url| (*id, url)));
            }
            peers.retain(|id, _| *id != self.keys.id && head.state().params().veto_operators > 1);
            drop(head);
            if peers != known {
                _readers = Some(self.shares.read(peers.iter().map(|(id, url)| (*id, url)))?);
                known = peers;
            }
            tokio::time::sleep(ADDRESS_PAUSE).await;
        }
    }
}

fn sequencers_client(config: &Config, replica: &Replica) -> anyhow::Result<quay_client::Client> {
    let options = quay_client::Options { follows_seats: true, ..Default::default() };
    Ok(quay_client::Client::with_options(replica.network().clone(), &config.sequencers, options)?)
}

/// Turns a panic into an error. Code that reads Quay's state may lean on rules that only execution
/// keeps, and a captured Quay's snapshot need keep none of them.
async fn contain<T>(work: impl Future<Output = T>) -> anyhow::Result<T> {
    AssertUnwindSafe(work).catch_unwind().await.map_err(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        anyhow::anyhow!("{}", text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic"))
    })
}

/// The mirror's rows for [`Operator::remember_lots`].
fn recall_lots(mirror: &Mirror, checked: &State, feed: &Feed) -> State {
    let lots = Operator::lots_to_recall(checked, &feed.view());
    let mut copies = mirror.state();
    for id in lots {
        if let Ok(Some((lot, signatures))) = mirror.graph(id) {
            copies.lots.insert(id, lot);
            copies.graphs.insert(id, signatures);
        }
    }
    copies
}

fn veto_key(
    config: &Config,
    state: &State,
    devnet: bool,
) -> anyhow::Result<Option<signing::Keypair>> {
    let veto_operators = state.params().veto_operators;
    let founders = state.founding_context().roster().operators.len();
    anyhow::ensure!(
        veto_operators <= 1 || config.operators.len() >= founders,
        "a Veto takes {veto_operators} operators, so `operators` must list all {founders} founders"
    );
    let Some(shared) = state.latest_context().roster().veto_key.filter(|_| veto_operators == 1)
    else {
        return Ok(None);
    };
    let file = config.veto_key_file.as_ref().context("the veto is on, so set `veto_key_file`")?;
    let keypair = cosigner::keypair(&Secret::unlock(file, devnet)?);
    let is_shared = keypair.x_only_public_key().0 == shared;
    anyhow::ensure!(is_shared, "{} is not this genesis' veto key", file.display());
    Ok(Some(keypair))
}
