//! Light replicas: following by the bridge log, starting from an attested checkpoint, changing kind,
//! and what a light operator serves.

use std::sync::Arc;
use std::time::Duration;

use axum::{Router, routing::post};
use follower::{Forwarder, LeafStore, Stopped, Wanted};
use node_runtime::Monitor;
use quay_client::wire::{self, Call, FollowLight, Search};
use quay_proof::{Certificate, Run};
use quay_state::bridge::{BridgeAction, Cursor, Settings};
use quay_state::{Action, Amount, Forge, ForgeCoins, Nonce, QuayHeight, SequencerIndex, State};
use replica::{ConfirmError, Head, InvalidBlock, Options, Replica};
use tempfile::TempDir;
use testkit::world::{By, World, coins};
use tokio::{sync::watch, task::JoinHandle};

use crate::archive::{busy, client, serve};
use crate::budgets::{paths_of, sample};
use crate::databases::Engine;
use crate::history::Story;
use crate::operators::until;
use crate::served::{Closed, SEEDS, Served};

/// One replica that stands for all four sequencers. Its log holds only a few blocks.
struct Sequencers {
    served: Served,
    urls: Vec<String>,
    folder: TempDir,
}

fn sequencers_options() -> Options {
    Options {
        history_bytes: 8_000,
        checkpoint_bytes: 2_000,
        old_blocks_after: QuayHeight(1),
        keeps_attested_checkpoint: true,
        background_checkpoints: false,
        ..Options::default()
    }
}

impl Sequencers {
    async fn start() -> Self {
        let (served, folder) = (Served::of(World::new()), tempfile::tempdir().unwrap());
        let mut sequencers = Self { served, urls: Vec::new(), folder };
        sequencers.open();
        sequencers.served.catch_up().await;
        sequencers
    }

    fn open(&mut self) {
        let genesis = &self.served.world.genesis;
        self.served.replica =
            Replica::open(self.folder.path(), genesis, sequencers_options()).unwrap();
    }

    fn serve(&mut self) {
        let router =
            quay_api::router(self.replica().clone(), Arc::new(Closed), &Monitor::new("test"));
        self.urls = Vec::from_iter((0..4).map(|_| serve(router.clone())));
    }

    fn replica(&self) -> &Replica {
        &self.served.replica
    }

    /// A deposit, a withdrawal and a few Keelchain blocks.
    async fn cross(&mut self) {
        let world = &mut self.served.world;
        let [deposit] = world.deposit([coins(2)]);
        world.sweep(deposit);
        world.earn(0, coins(1));
        self.served.catch_up().await;
    }

    /// A certified block on top of `parent`.
    fn child_of(&self, parent: &Head, requests: Vec<quay_state::Request>) -> Run {
        let (replica, time_ms) = (self.replica(), self.served.world.time_ms);
        let built =
            replica.build(&parent.executed, time_ms, SequencerIndex(0), None, requests).unwrap();
        assert_eq!(built.rejected, []);
        let certificate = Certificate::sign(replica.network(), &built.block.digest(), 1, &SEEDS);
        Run { blocks: vec![built.block], certificate }
    }

    fn confirm(&self, by: By, action: Action) {
        let (head, network) = (self.replica().head(), self.replica().network());
        let fee = if matches!(by, By::User) { network.fee } else { Amount::ZERO };
        let request = by.key().sign(network.id, Nonce((1 << 30) + head.height().0), fee, action);
        self.replica().confirm(vec![self.child_of(&head, vec![request])]).unwrap();
    }

    fn transfer(&self) {
        self.confirm(By::User, Action::transfer(By::Stranger.key().id(), Amount::ONE_SAT));
    }

    /// Has operator 0 attest to the head, and returns the attested height.
    fn attest(&self) -> QuayHeight {
        for _ in 0..2 {
            self.confirm(By::Operator(0), BridgeAction::AskForAttestation.into());
            let (head, keypair) = (self.replica().head(), &self.served.world.cast.operators[0]);
            let target = head.state().attestation_target(head.executed.digest()).unwrap();
            let signature = target.sign(head.state().latest_roster_version(), keypair);
            self.confirm(
                By::Operator(0),
                BridgeAction::Attest { height: target.height, signature }.into(),
            );
        }
        self.replica().head().state().attested_height()
    }

    /// Certifies a block whose state has been edited by `forge`, and a true child of that.
    fn forge(&self, forge: impl FnOnce(&mut State)) {
        let head = self.replica().head();
        let mut state = head.state().clone();
        forge(&mut state);
        let forged = self.child_of(&Head::saved(head.certified().unwrap(), state), Vec::new());
        self.replica().confirm(vec![forged]).unwrap();
        self.transfer();
    }
}

/// An operator's replica and follower.
struct Follower {
    replica: Replica,
    wanted: watch::Sender<Wanted>,
    following: JoinHandle<Stopped>,
}

fn open(sequencers: &Sequencers, folder: &TempDir) -> Replica {
    let options = Options { old_blocks_after: QuayHeight::GENESIS, ..sequencers_options() };
    let options = Options { keeps_attested_checkpoint: false, ..options };
    Replica::open_with_copy(folder.path(), &sequencers.served.world.genesis, options).unwrap()
}

impl Follower {
    fn start(sequencers: &Sequencers, folder: &TempDir, urls: &[String]) -> Self {
        let (replica, wanted) = (open(sequencers, folder), watch::Sender::new(Wanted::Undecided));
        let no_others: follower::OtherNodes = Arc::new(|_| Vec::new());
        let sources = (client(&sequencers.served, urls), no_others);
        let monitor = Monitor::new("test");
        let following =
            follower::follow_sharing(replica.clone(), Some(wanted.subscribe()), sources, &monitor);
        Self { replica, wanted, following: tokio::spawn(following) }
    }

    /// Waits until it is of this kind at the sequencers' head, and checks its rows.
    async fn until_level(&self, sequencers: &Sequencers, is_light: bool) {
        let theirs = sequencers.replica().head();
        let is_level = || (self.replica.head().height(), self.replica.is_light());
        until("its head", async || is_level() == (theirs.height(), is_light)).await;
        let expected = if is_light { theirs.state().to_light() } else { theirs.state().clone() };
        assert!(self.replica.head().state().entries().eq(expected.entries()));
    }
}

/// Sequencers whose log has dropped block 1, and the attested height. Nobody has attested for long.
async fn long_unattested() -> (Sequencers, QuayHeight) {
    let mut sequencers = Sequencers::start().await;
    sequencers.cross().await;
    let attested = sequencers.attest();
    sequencers.cross().await;
    sequencers.cross().await;
    assert!(sequencers.replica().oldest() > attested, "only old blocks lead on from it");

    // The checkpoint and the blocks since must outlast a restart.
    let spare = tempfile::tempdir().unwrap();
    sequencers.served.replica = open(&sequencers, &spare);
    sequencers.open();
    sequencers.serve();
    (sequencers, attested)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_disk_starts_light_below_the_attested_block_and_can_become_full_with_nobody_attesting()
 {
    let ((mut sequencers, attested), folder) =
        (long_unattested().await, tempfile::tempdir().unwrap());
    let operator = Follower::start(&sequencers, &folder, &sequencers.urls);
    operator.until_level(&sequencers, true).await;

    // It has every header and every fact since the attested block.
    let (mut height, mut facts) = (attested, 0);
    while height < operator.replica.head().height() {
        let [own, theirs] =
            [&operator.replica, sequencers.replica()].map(|it| it.facts_after(height, 1));
        let whole = sequencers.replica().runs_after(height, 1).unwrap().remove(0).blocks.remove(0);
        assert_eq!((&own[0].header, &own[0].body.facts), (&whole.header, &whole.body.facts));
        assert_eq!(own[0], theirs[0]);
        (height, facts) = (height.next(), facts + usize::from(whole.body.facts.is_some()));
    }
    assert!(facts > 10);

    operator.wanted.send_replace(Wanted::Full { trusted: attested });
    sequencers.cross().await;
    operator.until_level(&sequencers, false).await;
    sequencers.transfer();
    operator.until_level(&sequencers, false).await;

    operator.wanted.send_replace(Wanted::Light);
    operator.until_level(&sequencers, true).await;
    sequencers.cross().await;
    operator.until_level(&sequencers, true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_executes_from_no_checkpoint_above_the_block_that_it_trusts() {
    let ((sequencers, _), folder) = (long_unattested().await, tempfile::tempdir().unwrap());
    let operator = Follower::start(&sequencers, &folder, &sequencers.urls);
    operator.until_level(&sequencers, true).await;
    let checkpoint = sequencers.replica().attested_checkpoint().unwrap().header.height;
    assert!(checkpoint > QuayHeight(2));

    operator.wanted.send_replace(Wanted::Full { trusted: QuayHeight(checkpoint.0 - 1) });
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(operator.replica.is_light());
    operator.wanted.send_replace(Wanted::Full { trusted: checkpoint });
    operator.until_level(&sequencers, false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_stays_full_until_sequencers_keep_an_attested_checkpoint() {
    let (mut sequencers, folder) = (Sequencers::start().await, tempfile::tempdir().unwrap());
    sequencers.serve();
    let operator = Follower::start(&sequencers, &folder, &sequencers.urls);
    operator.until_level(&sequencers, false).await;
    operator.wanted.send_replace(Wanted::Light);
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(!operator.replica.is_light());
    sequencers.attest();
    operator.until_level(&sequencers, true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn becoming_full_finds_a_forged_balance_that_no_entry_shows() {
    let ((sequencers, trusted), folder) = (long_unattested().await, tempfile::tempdir().unwrap());
    sequencers.forge(|state| state.credit(By::Stranger.key().id(), coins(1_000)));
    let operator = Follower::start(&sequencers, &folder, &sequencers.urls);
    operator.until_level(&sequencers, true).await;

    operator.wanted.send_replace(Wanted::Full { trusted });
    let Stopped::Replica(error) = operator.following.await.unwrap() else { panic!("no fork") };
    assert!(
        matches!(error, ConfirmError::Invalid { reason: InvalidBlock::WrongResult, .. }),
        "{error}"
    );
    assert!(operator.replica.is_light());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_certified_entry_that_rewrites_the_settings_stops_it() {
    let ((sequencers, _), folder) = (long_unattested().await, tempfile::tempdir().unwrap());
    let operator = Follower::start(&sequencers, &folder, &sequencers.urls);
    operator.until_level(&sequencers, true).await;
    let before = operator.replica.head().height();
    sequencers.forge(|state| _ = state.settings.update(&(), |it: &mut Settings| it.bond *= 2));
    let stopped = operator.following.await.unwrap();
    assert!(matches!(stopped, Stopped::Replica(ConfirmError::Rewritten(_))), "{stopped}");
    assert_eq!(operator.replica.head().height(), before);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_leaves_an_entry_out_is_left() {
    let ((mut sequencers, _), folder) = (long_unattested().await, tempfile::tempdir().unwrap());
    let replica = open(&sequencers, &folder);
    replica
        .install(follower::download(&client(&sequencers.served, &sequencers.urls)).await.unwrap())
        .unwrap();
    replica.become_light().unwrap();
    sequencers.cross().await;
    let mut runs =
        sequencers.replica().light_runs_after(replica.head().height(), usize::MAX).unwrap();
    assert!(runs[0].blocks[0].entry.take().is_some());
    let refused = replica.confirm_light(runs.clone());
    assert!(matches!(refused, Err(ConfirmError::Unproven(_))), "{refused:?}");
    drop(replica);

    let frames = wire::frames(&runs);
    let honest =
        quay_api::router(sequencers.replica().clone(), Arc::new(Closed), &Monitor::new("test"));
    let liar =
        Router::new().route(FollowLight::PATH, post(async || frames)).fallback_service(honest);
    let mut urls = Vec::from_iter((0..3).map(|_| serve(liar.clone())));
    urls.push(sequencers.urls[0].clone());
    Follower::start(&sequencers, &folder, &urls).until_level(&sequencers, true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_whose_checkpoint_is_of_its_earlier_kind_comes_back_light_with_no_gap() {
    let (mut sequencers, folder) = (Sequencers::start().await, tempfile::tempdir().unwrap());
    let open = |sequencers: &Sequencers| {
        let options = Options { background_checkpoints: false, ..Options::default() };
        Replica::open_with_copy(folder.path(), &sequencers.served.world.genesis, options).unwrap()
    };
    let assert_light_and_level = |replica: &Replica, sequencers: &Sequencers| {
        let theirs = sequencers.replica().head();
        assert_eq!(replica.head().certified(), theirs.certified());
        assert!(
            replica.is_light()
                && replica.head().state().entries().eq(theirs.state().to_light().entries())
        );
    };
    let checkpoint =
        folder.path().join(&replica::stopped::files(params::formats::REPLICA.version)[1]);

    let replica = open(&sequencers);
    replica
        .confirm(sequencers.replica().runs_after(QuayHeight::GENESIS, usize::MAX).unwrap())
        .unwrap();
    drop(replica);
    let of_the_genesis = std::fs::read(&checkpoint).unwrap();
    let replica = open(&sequencers);
    replica.become_light().unwrap();
    sequencers.cross().await;
    let runs = sequencers.replica().light_runs_after(replica.head().height(), usize::MAX);
    replica.confirm_light(runs.unwrap()).unwrap();
    drop(replica);
    assert_light_and_level(&open(&sequencers), &sequencers);
    let last_state = replica::stopped::head(folder.path(), &sequencers.served.world.genesis);
    assert!(matches!(last_state, Err(replica::StoreError::Light)));
    let as_a_sequencers =
        Replica::open(folder.path(), &sequencers.served.world.genesis, <_>::default());
    assert!(matches!(as_a_sequencers, Err(replica::StoreError::Light)));

    // Power failed before the light checkpoint was written.
    std::fs::write(&checkpoint, of_the_genesis).unwrap();
    assert_light_and_level(&open(&sequencers), &sequencers);
}

/// The routes of a light operator that has followed all of `served`'s blocks after the first.
async fn light_operator(served: &Served, folder: &TempDir) -> Router {
    let replica = Replica::open(folder.path(), &served.world.genesis, Options::default()).unwrap();
    let (store, monitor) = (LeafStore::in_folder(folder.path()), Monitor::new("test"));
    let no_others = Arc::new(|_: &_| Vec::new());
    tokio::spawn(follower::keep_archive(
        store.clone(),
        replica.clone(),
        no_others,
        monitor.clone(),
    ));
    replica.confirm(served.replica.runs_after(QuayHeight::GENESIS, 1).unwrap()).unwrap();
    replica.become_light().unwrap();
    replica
        .confirm_light(served.replica.light_runs_after(QuayHeight(1), usize::MAX).unwrap())
        .unwrap();
    let sink = Forwarder::new(replica.clone(), client(served, &[serve(served.router.clone())]));
    let leaves = replica.head().state().archive().leaves;
    until("the whole archive", async || store.gaps(leaves).await.unwrap().is_empty()).await;
    quay_api::router_with_archive(replica, Arc::new(sink), &monitor, store)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_light_operator_proves_its_archive_as_an_indexer_does() {
    let (mut served, folder) = (busy(Engine::Sqlite).await, tempfile::tempdir().unwrap());
    let router = light_operator(&served, &folder).await;

    let user = crate::pages::address(By::User);
    let lists = ["deposits", "withdrawals"].map(|kind| format!("accounts/{user}/{kind}"));
    for path in lists.iter().map(String::as_str).chain(["withdrawals/0", "withdrawals/5"]) {
        let path = format!("{path}?proof=true");
        let indexers = served.get(&path).await;
        let indexer = std::mem::replace(&mut served.router, router.clone());
        assert_eq!(served.get(&path).await, indexers, "{path}");
        served.router = indexer;
    }
    let search = Search::OfAccount { account: By::User.key().id(), from: Cursor::WITHDRAWALS };
    let found = client(&served, &[serve(router)]).finished(&search).await.unwrap();
    assert!(found.is_whole && !found.crossings.is_empty());
}

/// A route that read a table which the node lacks would panic, and one that took it for empty would deny
/// what exists.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_route_of_a_light_operator_answers_or_sends_its_caller_to_another_node() {
    let (mut served, folder) =
        (Story::told(Engine::Sqlite).await.served, tempfile::tempdir().unwrap());
    served.catch_up().await;
    let router = light_operator(&served, &folder).await;
    let (url, http) = (serve(router.clone()), tls::client().build().unwrap());
    let mut refused = Vec::new();
    for path in paths_of(&router) {
        let (target, body) = sample(&path, &mut served).await;
        let call = match body {
            Some(body) => http
                .post(url.clone() + &target)
                .header("content-type", "application/json")
                .body(body),
            None => http.get(url.clone() + &target),
        };
        let status =
            call.send().await.unwrap_or_else(|error| panic!("{path}: {error}")).status().as_u16();
        let is_about_what_it_never_kept =
            ["rules-4", "piece", "hold-checkpoint", "copy-history", "fill-gap"]
                .iter()
                .any(|part| path.contains(part));
        assert!(
            [200, 503].contains(&status) || is_about_what_it_never_kept && status < 500,
            "{path}: {status}"
        );
        refused.extend((status == 503).then_some(path));
    }
    for path in [
        "/v1/accounts/{id}",
        "/v1/requests",
        "/v1/requests/{id}",
        wire::Follow::PATH,
        wire::Read::PATH,
    ] {
        assert!(refused.iter().any(|it| it == path), "{path} is not among {refused:?}");
    }
}
