//! Whole indexers with a webhook: killed, cut off from their database, rebuilt, and started late.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::process::Stdio;
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use axum::body::Bytes;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::post;
use axum::{Json, Router};
use indexer::history::{Position, Record, Term};
use node_runtime::Monitor;
use quay_client::Client;
use quay_state::Blob;
use replica::Replica;
use serde_json::{Value, json};
use standardwebhooks::Webhook;
use testkit::world::{By, World};
use tokio::process::{Child, Command};
use tokio::time::sleep;

use crate::archive::serve;
use crate::databases::{Database, Engine, on_both};
use crate::history::{INVOICES, SHOP, Story, claim_falsely};
use crate::pages::address;
use crate::served::{Closed, Served, refounded};

on_both!(
    killed_at_random_it_has_a_clean_runs_rows_and_loses_no_webhook,
    while_its_database_refuses_writes_it_takes_no_block,
    with_a_new_database_it_rebuilds_from_the_blocks,
    with_its_replica_lost_it_goes_on_from_its_database,
    with_its_database_behind_its_replica_it_fetches_the_blocks_between,
    a_damaged_row_is_never_served_and_is_written_again,
    either_copy_of_the_terms_is_enough_and_mends_the_other,
    no_reader_passes_an_entry_whose_position_is_damaged_and_it_is_put_back,
    a_gap_whose_bounds_are_damaged_is_told_as_it_was,
    a_damaged_challenge_is_written_again_from_keelchain,
    it_says_what_it_lacks_until_an_indexer_that_it_trusts_has_filled_that,
);

const SECRET: &str = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw";
/// With this set, the first test is the relay that it configures.
const CONFIG: &str = "INDEXER_UNDER_TEST";
const AS_RELAY: &str =
    "indexers::killed_at_random_it_has_a_clean_runs_rows_and_loses_no_webhook::sqlite";
/// The shop's invoices, and its one payment back.
const EVENTS: usize = INVOICES + 1;
/// Cuts the first byte off each Challenge, and off each false claim that Quay never saw.
const DAMAGE_WHAT_KEELCHAIN_SHOWED: &str =
    "UPDATE entries SET body = substr(body, 2) WHERE position & 8388608 <> 0";

/// The events that a receiver has taken, by id.
type Taken = Arc<Mutex<BTreeMap<String, Value>>>;

struct Rig {
    served: Served,
    /// What an index that was never interrupted holds.
    clean: Vec<String>,
    database: Database,
    taken: Taken,
    folder: tempfile::TempDir,
    keelchain_url: String,
    receiver_url: String,
    /// Whose events the webhook is told of.
    watched: Vec<By>,
    url: String,
}

impl Rig {
    async fn new(engine: Engine) -> Self {
        Self::of(Story::told(Engine::Sqlite).await, engine).await
    }

    async fn of(story: Story, engine: Engine) -> Self {
        let (served, folder) = (story.served, tempfile::tempdir().unwrap());
        served.scan_keelchain().await;
        std::fs::write(folder.path().join("genesis"), served.world.genesis.to_file()).unwrap();
        std::fs::write(folder.path().join("secret"), SECRET).unwrap();
        let (clean, taken) = (served.database.as_ref().unwrap().rows().await, Taken::default());
        let (keelchain_url, receiver_url) =
            (serve(keelchain(&served)), serve(receiver(taken.clone())));
        let (database, url) = (Database::new(engine), String::new());
        let watched = vec![SHOP];
        Self { served, clean, database, taken, folder, keelchain_url, receiver_url, watched, url }
    }

    /// An empty replica, and three addresses that serve it.
    fn upstream(&self) -> (Replica, [String; 3]) {
        let folder = self.folder.path().join("upstream");
        let replica = Replica::open(&folder, &self.served.world.genesis, <_>::default()).unwrap();
        let router = quay_api::router(replica.clone(), Arc::new(Closed), &Monitor::new("test"));
        (replica, [(); 3].map(|()| serve(router.clone())))
    }

    /// Gives `upstream` more blocks, one by one, until the relay answers. Empty ones follow the story's.
    async fn feed_until_ready(&mut self, upstream: &Replica) {
        for _ in 0..100 {
            let (source, height) = (self.served.replica.clone(), upstream.head().height());
            until("the block", async || self.get("/health").await.1["height"] == height.0).await;
            if self.get("/health").await.1["ready"] == true {
                return;
            }
            if height == source.head().height() {
                self.served.world.land(Vec::new());
                self.served.catch_up().await;
                self.clean = self.served.database.as_ref().unwrap().rows().await;
            }
            upstream.confirm(source.runs_after(height, 1).unwrap()).unwrap();
            sleep(Duration::from_millis(200)).await;
        }
        panic!("the relay never got ready");
    }

    /// Nodes that have the newest state and no blocks, and an indexer that has everything.
    async fn pruned_and_whole(&self) -> ([String; 3], [String; 1]) {
        let (replica, pruned) = self.upstream();
        (pruned, self.copy_state_to(&replica).await)
    }

    /// Gives `replica` the newest state, and returns the indexer that it came from.
    async fn copy_state_to(&self, replica: &Replica) -> [String; 1] {
        let whole = [serve(self.served.router.clone())];
        let client = Client::new(replica.network().clone(), &whole).unwrap();
        replica.install(follower::download(&client).await.unwrap()).unwrap();
        whole
    }

    /// Has an indexer in `folder` follow the first half of the story, from a node that then drops those
    /// blocks. Returns nodes that have all the later blocks and no others.
    async fn half_followed(&self, folder: &str) -> [String; 3] {
        let (source, genesis) = (&self.served.replica, &self.served.world.genesis);
        let open = |name| Replica::open(&self.folder.path().join(name), genesis, <_>::default());
        let (early, own) = (open("early").unwrap(), open(folder).unwrap());
        let router = quay_api::router(early.clone(), Arc::new(Closed), &Monitor::new("test"));
        let client = Client::new(source.network().clone(), &[serve(router)]).unwrap();
        let (index, monitor) =
            (self.database.open(source.network().id).await, Monitor::new("test"));
        let following =
            follower::follow_into(own.clone(), Some(index.clone()), client.clone(), &monitor);
        let feed = async |quarters: u64| {
            while early.head().height().0 < source.head().height().0 * quarters / 4 {
                early.confirm(source.runs_after(early.head().height(), 1).unwrap()).unwrap();
            }
            until("the blocks", async || own.head().height() == early.head().height()).await;
        };
        // The database gets a checkpoint, and then blocks on top of that.
        let story = async {
            feed(1).await;
            self.database.execute("DELETE FROM blocks").await;
            let saving =
                follower::keep_whole(index.clone(), own.clone(), <_>::default(), monitor.clone());
            let is_saved = async || index.checkpoint_below(u64::MAX).await.unwrap() > 0;
            tokio::select! { () = saving => {}, () = until("a checkpoint", is_saved) => {} }
            feed(2).await;
        };
        tokio::select! { stopped = following => panic!("{stopped}"), () = story => {} }
        let (late, urls) = self.upstream();
        late.install(follower::download(&client).await.unwrap()).unwrap();
        late.confirm(source.runs_after(late.head().height(), usize::MAX).unwrap()).unwrap();
        assert_eq!(late.oldest(), own.head().height().next());
        urls
    }

    /// Gives the relay a replica that has every block.
    fn fill_replica(&self) {
        let (folder, genesis) = (self.folder.path().join("data"), &self.served.world.genesis);
        let runs = self.served.replica.runs_after(<_>::default(), usize::MAX).unwrap();
        Replica::open(&folder, genesis, <_>::default()).unwrap().confirm(runs).unwrap();
    }

    /// The relay is killed when its handle is dropped.
    fn start(&mut self, upstream: &[String], trusted: &[String]) -> Child {
        let Self { keelchain_url, receiver_url, database: Database { url, .. }, .. } = &*self;
        let listen = unused_address();
        let config = format!(
            "genesis_file = 'genesis'\ndata_dir = 'data'\napi_listen = '{listen}'\nupstream = {upstream:?}\n\
             keelchain_url = '{keelchain_url}'\nindex_url = '{url}'\ntrusted_indexers = {trusted:?}\n\
             [[webhooks]]\nname = 'shop'\nurl = '{receiver_url}'\nsecret_file = 'secret'\naccounts = {:?}",
            Vec::from_iter(self.watched.iter().map(|it| address(*it).to_string())),
        );
        let file = self.folder.path().join("relay.toml");
        std::fs::write(&file, config).unwrap();
        self.url = format!("http://{listen}");
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args([AS_RELAY, "--exact", "--nocapture"]).env(CONFIG, file).stdout(Stdio::null());
        command.kill_on_drop(true).spawn().unwrap()
    }

    async fn get(&self, path: &str) -> (StatusCode, Value) {
        let Ok(answer) =
            tls::client().build().unwrap().get(format!("{}{path}", self.url)).send().await
        else {
            return (StatusCode::BAD_GATEWAY, Value::Null);
        };
        (answer.status(), answer.json().await.unwrap_or_default())
    }

    async fn replay(&self, secret: &str, after: &str) -> StatusCode {
        let (body, now) =
            (json!({ "after": after }).to_string(), SystemTime::UNIX_EPOCH.elapsed().unwrap());
        let signature =
            Webhook::new(secret).unwrap().sign("a", now.as_secs() as i64, body.as_bytes());
        let call =
            tls::client().build().unwrap().post(format!("{}/v1/webhooks/shop/replay", self.url));
        let call = call.header("webhook-id", "a").header("webhook-timestamp", now.as_secs());
        call.header("webhook-signature", signature.unwrap())
            .body(body)
            .send()
            .await
            .unwrap()
            .status()
    }

    fn transfers_taken(&self) -> Vec<Value> {
        let taken = self.taken.lock().unwrap();
        let transfers = taken.values().map(|event| event["data"].clone());
        transfers.filter(|item| item["kind"] == "transfer").collect()
    }

    /// Waits for a clean run's rows, and for each of the shop's events as its list has them.
    async fn ends_whole(&mut self) {
        until("every event", async || self.transfers_taken().len() >= EVENTS).await;
        until("a clean run's rows", async || self.database.rows().await == self.clean).await;
        let newest =
            self.served.get(&format!("/v1/history/account/{}?limit=100", address(SHOP))).await;
        let taken = self.transfers_taken();
        assert_eq!(taken.len(), EVENTS);
        assert!(newest["items"].as_array().unwrap().iter().all(|it| taken.contains(it)));
    }
}

/// Where a relay can listen later. A port of 127.0.0.1 that is free now may be another test's by then,
/// so each process has a loopback address of its own, and ports that no outgoing connection is given.
fn unused_address() -> SocketAddr {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(11_000);
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    ([127, high + 128, middle, low], NEXT_PORT.fetch_add(1, Ordering::Relaxed)).into()
}

async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    for _ in 0..1_200 {
        if holds().await {
            return;
        }
        sleep(Duration::from_millis(100)).await;
    }
    panic!("gave up waiting for {what}");
}

/// It answers only `getblock`.
fn keelchain(served: &Served) -> Router {
    let chain = served.world.keelchain.chain();
    let blocks = (0..).map_while(|height| chain.at(height));
    let blocks =
        BTreeMap::from_iter(blocks.map(|it| (it.hash.to_string(), Blob::from(it.encode()))));
    let answer = async move |Json(call): Json<Value>| {
        let block = blocks
            .get(call["params"][0].as_str().unwrap_or_default())
            .filter(|_| call["method"] == "getblock");
        block
            .map(|it| Json(json!({ "id": call["id"], "result": it })))
            .ok_or(StatusCode::BAD_GATEWAY)
    };
    Router::new().route("/", post(answer))
}

/// It takes only what is signed, and fails now and then. A repeat must be the same as the first.
fn receiver(taken: Taken) -> Router {
    let take = move |headers: HeaderMap, body: Bytes| async move {
        Webhook::new(SECRET).unwrap().verify(&body, &headers).unwrap();
        if fastrand::u8(..) == 0 {
            return StatusCode::INTERNAL_SERVER_ERROR;
        }
        let (id, event) = (
            headers["webhook-id"].to_str().unwrap(),
            serde_json::from_slice::<Value>(&body).unwrap(),
        );
        let first = taken.lock().unwrap().insert(id.into(), event.clone());
        assert!(first.is_none_or(|it| it["data"] == event["data"]));
        sleep(Duration::from_millis(1)).await;
        StatusCode::OK
    };
    Router::new().route("/", post(take))
}

async fn killed_at_random_it_has_a_clean_runs_rows_and_loses_no_webhook(engine: Engine) {
    if let Some(file) = std::env::var_os(CONFIG) {
        let config = relay::Config::load(file.as_ref()).unwrap();
        return relay::run(config, node_runtime::Shutdown::new()).await.unwrap();
    }
    let mut rig = Rig::new(engine).await;
    let ((upstream, url), source) = (rig.upstream(), rig.served.replica.clone());
    let feed =
        || upstream.confirm(source.runs_after(upstream.head().height(), 1).unwrap()).unwrap();
    let (mut kills, mut heights) = (0, std::collections::BTreeSet::new());
    // It is killed while blocks come, and then while their events are being sent.
    while upstream.head().height() < source.head().height()
        || rig.transfers_taken().len() < EVENTS / 2
    {
        let mut relay = rig.start(&url, &[]);
        let is_up = async || rig.get("/health").await.1.is_object();
        until("the relay", is_up).await;
        for _ in 0..fastrand::u32(1..40) {
            feed();
            sleep(Duration::from_millis(fastrand::u64(..10))).await;
            if engine == Engine::Postgres && upstream.head().height().0 % 100 == 50 {
                rig.database.stop();
                (0..3).for_each(|_| feed());
                rig.database.start();
                sleep(Duration::from_secs(1)).await;
            }
        }
        relay.kill().await.unwrap();
        kills += 1;
        let coverage = rig.database.open(source.network().id).await.coverage().await.unwrap();
        // A replay of old blocks would mend a gap, and so hide that a block was lost.
        let kept = Replica::open(
            &rig.folder.path().join("data"),
            &rig.served.world.genesis,
            <_>::default(),
        );
        assert!(coverage.gaps.is_empty() && coverage.height >= kept.unwrap().head().height().0);
        heights.insert(coverage.height);
    }
    println!("{kills} kills, at {} different heights", heights.len());
    let _relay = rig.start(&url, &[]);
    rig.ends_whole().await;
}

async fn while_its_database_refuses_writes_it_takes_no_block(engine: Engine) {
    let mut rig = Rig::new(engine).await;
    let ((upstream, url), source) = (rig.upstream(), rig.served.replica.clone());
    upstream.confirm(source.runs_after(<_>::default(), 1).unwrap()).unwrap();
    let _relay = rig.start(&url, &[]);
    until("the first block", async || rig.get("/health").await.1["height"] == 1).await;
    rig.feed_until_ready(&upstream).await;
    let height = upstream.head().height().0;
    rig.database.execute("ALTER TABLE history_gaps RENAME TO away").await;
    upstream.confirm(source.runs_after(<_>::default(), usize::MAX).unwrap()).unwrap();
    let has_alarm = async || rig.get("/health").await.1["alarms"]["index_incomplete"].is_string();
    until("the alarm", has_alarm).await;
    assert_eq!(rig.get("/v1/head").await.1["header"]["height"], height);
    rig.database.execute("ALTER TABLE away RENAME TO history_gaps").await;
    rig.ends_whole().await;
}

async fn with_a_new_database_it_rebuilds_from_the_blocks(engine: Engine) {
    let mut rig = Rig::new(engine).await;
    let folder = rig.folder.path().join("data");
    let replica = Replica::open(&folder, &rig.served.world.genesis, <_>::default()).unwrap();
    replica.confirm(rig.served.replica.runs_after(<_>::default(), usize::MAX).unwrap()).unwrap();
    drop(replica);
    let (pruned, whole) = rig.pruned_and_whole().await;
    let _relay = rig.start(&[&pruned[..], &whole].concat(), &[]);
    rig.ends_whole().await;

    let after = rig.transfers_taken().into_iter().find(|it| it["amount"] == INVOICES - 2).unwrap();
    let after = after["cursor"].as_str().unwrap();
    let index = rig.database.open(rig.served.replica.network().id).await;
    let is_idle = async || matches!(index.next_for("webhook shop").await.unwrap().1, indexer::history::Next::Entries(it) if it.is_empty());
    until("the webhook's place to be saved", is_idle).await;
    rig.taken.lock().unwrap().clear();
    assert_eq!(rig.replay(&SECRET.replace('M', "N"), "0-0").await, 401);
    assert_eq!(rig.replay(SECRET, after).await, 204);
    until("the replay", async || rig.transfers_taken().len() == 3).await;
    assert!(
        rig.transfers_taken()
            .iter()
            .all(|it| it["amount"].as_u64() > Some(INVOICES as u64 - 2) || it["memo"] == "")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replay_to_where_an_open_delivery_began_is_not_undone_by_it() {
    let mut rig = Rig::new(Engine::Sqlite).await;
    let answers = Arc::new(tokio::sync::RwLock::new(()));
    let held_back = answers.clone().write_owned().await;
    let hold = axum::middleware::map_response(move |answer: axum::response::Response| {
        let answers = answers.clone();
        async move {
            if answer.status().is_success() {
                drop(answers.read().await);
            }
            answer
        }
    });
    rig.receiver_url = serve(receiver(rig.taken.clone()).layer(hold));
    let (upstream, url) = rig.upstream();
    upstream.confirm(rig.served.replica.runs_after(<_>::default(), usize::MAX).unwrap()).unwrap();
    let _relay = rig.start(&url, &[]);
    rig.feed_until_ready(&upstream).await;
    until("a delivery", async || !rig.taken.lock().unwrap().is_empty()).await;

    let index = rig.database.open(rig.served.replica.network().id).await;
    let place = index.next_for("webhook shop").await.unwrap().0;
    assert_eq!(rig.replay(SECRET, &place.to_string()).await, 204);
    let forgotten = std::mem::take(&mut *rig.taken.lock().unwrap());
    drop(held_back);
    let is_sent = |id| rig.taken.lock().unwrap().contains_key(id);
    until("the replay", async || forgotten.keys().all(is_sent)).await;
}

async fn with_its_replica_lost_it_goes_on_from_its_database(engine: Engine) {
    let mut rig = Rig::new(engine).await;
    let upstream = rig.half_followed("lost").await;
    let _relay = rig.start(&upstream, &[]);
    rig.ends_whole().await;
}

async fn with_its_database_behind_its_replica_it_fetches_the_blocks_between(engine: Engine) {
    let mut rig = Rig::new(engine).await;
    let upstream = rig.half_followed("earlier").await;
    rig.fill_replica();
    let _relay = rig.start(&upstream, &[]);
    rig.ends_whole().await;
}

async fn a_damaged_row_is_never_served_and_is_written_again(engine: Engine) {
    let mut rig = Rig::new(engine).await;
    let (upstream, whole) = ([serve(rig.served.router.clone())], rig.served.replica.clone());
    let mut relay = rig.start(&upstream, &[]);
    rig.ends_whole().await;
    relay.kill().await.unwrap();

    let shop = format!("/v1/history/account/{}?kind=transfer&direction=in&limit=1", address(SHOP));
    let payment = rig.served.get(&shop).await["items"][0].clone();
    let memo = payment["memo"].as_str().unwrap().as_bytes();
    rig.database.flip_a_bit_in_entries(memo).await;
    rig.database.execute("DELETE FROM terms WHERE term = (SELECT MIN(term) FROM terms)").await;
    let (index, monitor) =
        (Some(rig.database.open(whole.network().id).await), Monitor::new("test"));
    rig.served.router =
        quay_api::router_with(whole, Arc::new(Closed), &monitor, index.clone(), <_>::default());
    assert_eq!(rig.served.call(&shop).await.status(), 500);
    let before = Position::new(payment["height"].as_u64().unwrap(), 0);
    let after = payment["cursor"].as_str().unwrap().parse::<Position>().unwrap();
    let index = index.unwrap();
    let mut place = before;
    while let Ok(portion) = index.portion_after(place).await {
        place = portion.unwrap().reached;
        assert!(place < after, "webhooks and other indexers read past the damage");
    }

    let _relay = rig.start(&upstream, &[]);
    rig.ends_whole().await;
}

async fn a_damaged_challenge_is_written_again_from_keelchain(engine: Engine) {
    let mut rig = Rig::new(engine).await;
    let upstream = [serve(rig.served.router.clone())];
    let mut relay = rig.start(&upstream, &[]);
    rig.ends_whole().await;
    relay.kill().await.unwrap();

    rig.database.execute(DAMAGE_WHAT_KEELCHAIN_SHOWED).await;
    assert!(rig.database.rows().await != rig.clean);
    let _relay = rig.start(&upstream, &[]);
    rig.ends_whole().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_keelchain_down_a_damaged_challenge_comes_from_a_trusted_indexer() {
    let mut rig = Rig::new(Engine::Sqlite).await;
    let whole = [serve(rig.served.router.clone())];
    let mut relay = rig.start(&whole, &[]);
    rig.ends_whole().await;
    relay.kill().await.unwrap();

    rig.database.execute(DAMAGE_WHAT_KEELCHAIN_SHOWED).await;
    rig.keelchain_url = serve(Router::new());
    let _relay = rig.start(&whole, &whole);
    rig.ends_whole().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refounded_bridges_webhooks_have_none_of_the_old_ones_ids() {
    let mut rig = Rig::of(Story::told_in(refounded, Engine::Sqlite).await, Engine::Sqlite).await;
    let _relay = rig.start(&[serve(rig.served.router.clone())], &[]);
    rig.ends_whole().await;
    let ids = Vec::from_iter(rig.taken.lock().unwrap().keys().cloned());
    assert!(ids.iter().all(|id| id.contains("g1")), "{ids:?}");
    assert_eq!(rig.replay(SECRET, &ids[0].replace("g1", "")).await, StatusCode::BAD_REQUEST);
    for after in [&ids[0], "0-0"] {
        assert_eq!(rig.replay(SECRET, after).await, StatusCode::NO_CONTENT);
    }
}

/// Stops an indexer halfway through the story, and starts it again after `damage`.
async fn it_ends_whole_after(damage: &'static str) {
    let mut rig = Rig::new(Engine::Sqlite).await;
    let upstream = rig.half_followed("data").await;
    let index = rig.database.open(rig.served.replica.network().id).await;
    index.replay("webhook shop", Position::default()).await.unwrap();
    rig.database.execute(damage).await;
    let _relay = rig.start(&upstream, &[]);
    rig.ends_whole().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flipped_bit_in_a_webhooks_cursor_loses_no_event() {
    it_ends_whole_after("UPDATE readers SET position = position | (1 << 40)").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flipped_bit_in_the_indexs_height_loses_no_block() {
    it_ends_whole_after("UPDATE archive SET height = height | (1 << 20)").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_flipped_bit_in_the_count_of_leaves_loses_no_crossing() {
    it_ends_whole_after("UPDATE archive SET leaves = leaves | (1 << 20)").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gap_is_filled_although_the_database_failed_at_the_first_try() {
    let mut rig = Rig::new(Engine::Sqlite).await;
    let upstream = rig.half_followed("earlier").await;
    rig.fill_replica();
    rig.database.execute("ALTER TABLE checkpoints RENAME TO away").await;
    let _relay = rig.start(&upstream, &[]);
    let has_alarm = async || rig.get("/health").await.1["alarms"]["index_incomplete"].is_string();
    until("the alarm", has_alarm).await;
    rig.database.execute("ALTER TABLE away RENAME TO checkpoints").await;
    rig.ends_whole().await;
}

/// A kill takes the blocks that a replica hasn't flushed, and the index's checkpoint may be among them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_just_behind_the_indexs_checkpoint_keeps_its_old_blocks() {
    let rig = Rig::new(Engine::Sqlite).await;
    rig.half_followed("earlier").await;
    let (source, genesis) = (&rig.served.replica, &rig.served.world.genesis);
    let index = rig.database.open(source.network().id).await;
    let saved = index.checkpoint_below(u64::MAX).await.unwrap();
    let own = Replica::open(&rig.folder.path().join("data"), genesis, <_>::default()).unwrap();
    let mut runs = source.runs_after(<_>::default(), usize::MAX).unwrap();
    runs.retain(|run| run.blocks.last().unwrap().header.height.0 < saved);
    own.confirm(runs).unwrap();
    let client = Client::new(source.network().clone(), &[serve(rig.served.router.clone())]);
    let following =
        follower::follow_into(own.clone(), Some(index), client.unwrap(), &Monitor::new("test"));
    let caught_up = until("the blocks", async || own.head().height() == source.head().height());
    tokio::select! { stopped = following => panic!("{stopped}"), () = caught_up => {} }
    assert_eq!(own.oldest(), source.oldest());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_of_the_indexs_one_file_has_everything_after_a_stop() {
    let rig = Rig::new(Engine::Sqlite).await;
    let source = rig.served.replica.clone();
    let path = |name: &str| rig.folder.path().join(name);
    let height_in_a_copy = async || {
        let folder = tempfile::tempdir().unwrap();
        std::fs::copy(path("data/index.sqlite"), folder.path().join("copy")).ok()?;
        let copy = indexer::Index::open(&folder.path().join("copy"), source.network().id).await;
        Some(copy.ok()?.coverage().await.ok()?.height)
    };
    let ((upstream, urls), stop) = (rig.upstream(), node_runtime::Shutdown::new());
    upstream.confirm(source.runs_after(<_>::default(), 1).unwrap()).unwrap();
    let config = format!(
        "genesis_file = 'genesis'\ndata_dir = 'data'\napi_listen = '127.0.0.1:0'\nupstream = {urls:?}\nindex = true"
    );
    std::fs::write(path("relay.toml"), config).unwrap();
    let relay = relay::run(relay::Config::load(&path("relay.toml")).unwrap(), stop.clone());
    let owner = async {
        let has_tables =
            async || path("data/index.sqlite").metadata().is_ok_and(|it| it.len() > 4_096);
        until("the running index's file", has_tables).await;
        upstream.confirm(source.runs_after(<_>::default(), usize::MAX).unwrap()).unwrap();
        let index =
            indexer::Index::open(&path("data/index.sqlite"), source.network().id).await.unwrap();
        until("the blocks", async || {
            index.coverage().await.unwrap().height == source.head().height().0
        })
        .await;
        stop.cancel();
        index
    };
    let (ended, _keeps_the_log_in_use) = tokio::join!(relay, owner);
    ended.unwrap();
    assert_eq!(height_in_a_copy().await, Some(source.head().height().0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_list_that_a_damaged_term_has_cut_short_is_not_served() {
    let mut served = Story::told(Engine::Sqlite).await.served;
    let shop = format!("/v1/history/account/{}?kind=transfer&direction=out", address(SHOP));
    let payments = served.get(&shop).await["items"].clone();
    assert_ne!(payments, json!([]));
    served
        .database
        .as_ref()
        .unwrap()
        .execute("UPDATE terms SET term = term - 1 WHERE term < 0")
        .await;
    let is_refused = served.call(&shop).await.status() == 500;
    assert!(is_refused || served.get(&shop).await["items"] == payments, "a payment is left out");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_list_that_a_damaged_position_has_cut_short_is_not_served() {
    let mut served = Story::told(Engine::Sqlite).await.served;
    let shop = format!("/v1/history/account/{}?kind=transfer&direction=out", address(SHOP));
    let payments = served.get(&shop).await["items"].clone();
    assert_ne!(payments, json!([]));
    let flip = "UPDATE entries SET position = position | (1 << 40)";
    served.database.as_ref().unwrap().execute(flip).await;
    let is_refused = served.call(&shop).await.status() == 500;
    assert!(is_refused || served.get(&shop).await["items"] == payments, "a payment is left out");
}

async fn it_says_what_it_lacks_until_an_indexer_that_it_trusts_has_filled_that(engine: Engine) {
    let mut rig = Rig::new(engine).await;
    let (upstream, url) = rig.upstream();
    let peer = rig.copy_state_to(&upstream).await;
    let mut relay = rig.start(&url, &[]);
    until("word of the gap", async || !rig.taken.lock().unwrap().is_empty()).await;
    let gaps = json!([{ "first_height": 1, "last_height": rig.served.replica.head().height() }]);
    let told = Vec::from_iter(rig.taken.lock().unwrap().values().map(|it| it["data"].clone()));
    assert_eq!(json!(told), gaps);
    rig.feed_until_ready(&upstream).await;
    let (shop, health) =
        (format!("account/{}", address(SHOP)), rig.get("/health").await.1.to_string());
    assert!(health.contains("index_incomplete") && health.contains(&gaps.to_string()), "{health}");
    for path in [&shop, "items", "search?q=0", "stats", "withdrawal/0", "block/1"] {
        assert_eq!(rig.get(&format!("/v1/history/{path}")).await.1["gaps"], gaps, "{path}");
    }
    assert_eq!(rig.get(&format!("/v1/history/{shop}/csv")).await.0, 422);
    assert_eq!(rig.get(&format!("/v1/history/{shop}/csv?allow_gaps=true")).await.0, 200);

    relay.kill().await.unwrap();
    let _relay = rig.start(&url, &peer);
    rig.ends_whole().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_relay_keeps_old_crossings_by_default_and_one_that_starts_late_raises_no_alarm() {
    let mut rig = Rig::new(Engine::Sqlite).await;
    let (pruned, whole) = rig.pruned_and_whole().await;
    let (stop, folder) = (node_runtime::Shutdown::new(), rig.folder.path().to_owned());
    let start = |name: &str, upstream: &[String], rest: &str| {
        let listen = unused_address();
        let config = format!(
            "genesis_file = 'genesis'\ndata_dir = '{name}'\napi_listen = '{listen}'\nupstream = {upstream:?}\n{rest}"
        );
        let file = folder.join(format!("{name}.toml"));
        std::fs::write(&file, config).unwrap();
        tokio::spawn(relay::run(relay::Config::load(&file).unwrap(), stop.clone()));
        format!("http://{listen}")
    };
    let urls =
        [("early", &whole[..], ""), ("late", &pruned, ""), ("strict", &pruned, "index = true")];
    let [early, late, strict] = urls.map(|(name, upstream, rest)| start(name, upstream, rest));
    let has_alarm = |health: Value| health["alarms"]["index_incomplete"].is_string();

    rig.url = late.clone();
    until("the gap", async || rig.get("/health").await.1["history_gaps"][0]["first_height"] == 1)
        .await;
    rig.url = strict;
    until("the alarm", async || has_alarm(rig.get("/health").await.1)).await;
    rig.url = late;
    assert!(!has_alarm(rig.get("/health").await.1));
    rig.url = early;
    let head = rig.served.replica.head();
    until("the blocks", async || rig.get("/health").await.1["height"] == head.height().0).await;
    let file = folder.join("early/index.sqlite");
    let index = indexer::Index::open(&file, rig.served.replica.network().id).await.unwrap();
    let first = quay_state::bridge::CrossingId::Withdrawal(quay_state::bridge::WithdrawalId(0));
    assert!(index.find(head.state().archive(), first).await.unwrap().is_some());
    stop.cancel();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_trickles_old_blocks_doesnt_keep_a_gap_open_and_webhooks_waiting() {
    let mut rig = Rig::new(Engine::Sqlite).await;
    let (source, genesis) = (rig.served.replica.clone(), &rig.served.world.genesis);
    let [own, cheat] = ["data", "cheat"]
        .map(|name| Replica::open(&rig.folder.path().join(name), genesis, <_>::default()).unwrap());
    own.confirm(source.runs_after(<_>::default(), usize::MAX).unwrap()).unwrap();
    drop(own);
    let slow = [serve(quay_api::router(cheat.clone(), Arc::new(Closed), &Monitor::new("test")))];
    tokio::spawn(async move {
        loop {
            cheat.confirm(source.runs_after(cheat.head().height(), 1).unwrap()).unwrap();
            sleep(Duration::from_secs(5)).await;
        }
    });
    let (pruned, whole) = rig.pruned_and_whole().await;
    let _relay = rig.start(&[&pruned[..], &slow].concat(), &whole);
    rig.ends_whole().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replay_with_any_timestamp_is_refused_without_a_panic() {
    let mut rig = Rig::new(Engine::Sqlite).await;
    let _relay = rig.start(&[serve(rig.served.router.clone())], &[]);
    until("the relay", async || rig.get("/health").await.1.is_object()).await;
    for timestamp in [i64::MIN, -1, 0, i64::MAX] {
        let url = format!("{}/v1/webhooks/shop/replay", rig.url);
        let call = tls::client().build().unwrap().post(url).header("webhook-timestamp", timestamp);
        let call = call.header("webhook-id", "a").header("webhook-signature", "v1,a");
        assert_eq!(call.send().await.unwrap().status(), 401, "{timestamp}");
    }
}

#[tokio::test]
async fn a_failure_names_its_node_without_the_password_in_its_url() {
    let down = serve(Router::new().fallback(async || StatusCode::BAD_GATEWAY));
    let options = quay_client::Options { timeout: Duration::from_secs(2), ..<_>::default() };
    let (network, url) =
        (Served::new().replica.network().clone(), down.replace("//", "//shop:hunter2@"));
    let client = Client::with_options(network, [url], options).unwrap();
    let reason = client.history_after("0-0".into()).await.unwrap_err().to_string();
    assert!(reason.contains(&down) && !reason.contains("hunter2"), "{reason}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_is_never_answered_is_given_up_and_made_again() {
    let (served, database) = (Served::new(), Database::new(Engine::Postgres));
    let loses_a_commit = Arc::<std::sync::atomic::AtomicBool>::default();
    let url = database.behind_a_proxy(loses_a_commit.clone()).await;
    let index = indexer::Index::connect(&url, served.replica.network().id).await.unwrap();
    loses_a_commit.store(true, std::sync::atomic::Ordering::Relaxed);
    let write = || tokio::time::timeout(Duration::from_secs(60), index.copy(1..=5, Vec::new()));
    assert!(write().await.expect("it waits for ever").is_err());
    until("the next write", async || write().await.unwrap().is_ok()).await;
    assert_eq!(index.coverage().await.unwrap().height, 5);
}

/// An owner names another account, and replays. A receiver drops an event whose id it has seen.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transfer_is_a_new_event_for_the_second_of_its_accounts() {
    let mut rig = Rig::new(Engine::Sqlite).await;
    let upstream = [serve(rig.served.router.clone())];
    let mut relay = rig.start(&upstream, &[]);
    rig.ends_whole().await;
    relay.kill().await.unwrap();
    let seen = rig.taken.lock().unwrap().clone();

    let index = rig.database.open(rig.served.replica.network().id).await;
    index.replay("webhook shop", Position::default()).await.unwrap();
    (rig.watched, rig.taken) = (vec![By::User], Taken::default());
    rig.receiver_url = serve(receiver(rig.taken.clone()));
    let _relay = rig.start(&upstream, &[]);
    let with_the_shop = || {
        let is_shared = |event: &Value| seen.values().any(|it| it["data"] == event["data"]);
        rig.taken.lock().unwrap().clone().into_iter().find(|(_, event)| is_shared(event))
    };
    until("a transfer between the two", async || with_the_shop().is_some()).await;
    let (id, _) = with_the_shop().unwrap();
    assert!(!seen.contains_key(&id), "it has the id of the shop's event");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_added_accounts_transfer_to_an_earlier_one_is_a_new_event() {
    let mut rig = Rig::new(Engine::Sqlite).await;
    let upstream = [serve(rig.served.router.clone())];
    let mut relay = rig.start(&upstream, &[]);
    rig.ends_whole().await;
    relay.kill().await.unwrap();
    let seen = rig.taken.lock().unwrap().clone();

    let index = rig.database.open(rig.served.replica.network().id).await;
    index.replay("webhook shop", Position::default()).await.unwrap();
    (rig.watched, rig.taken) = (vec![SHOP, By::User], Taken::default());
    rig.receiver_url = serve(receiver(rig.taken.clone()));
    let _relay = rig.start(&upstream, &[]);
    let [user, shop] = [By::User, SHOP].map(|it| address(it).to_string());
    let unseen = || {
        let mut taken = rig.taken.lock().unwrap().clone();
        taken.retain(|id, it| {
            !seen.contains_key(id) && it["data"]["from"] == user && it["data"]["to"] == shop
        });
        taken
    };
    until("the added account's debit", async || !unseen().is_empty()).await;
    assert!(
        unseen().values().all(|it| it["type"] == "transfer.sent"),
        "it would be credited again"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_pauses_grow_while_only_a_transfers_second_copy_is_declined() {
    let (mut rig, declined) = (Rig::new(Engine::Sqlite).await, Arc::new(Mutex::new(Vec::new())));
    let times = declined.clone();
    let take = async move |Json(event): Json<Value>| {
        if event["type"] != "transfer.sent" || event["data"]["to"] != address(SHOP).to_string() {
            return StatusCode::OK;
        }
        times.lock().unwrap().push(std::time::Instant::now());
        StatusCode::INTERNAL_SERVER_ERROR
    };
    rig.receiver_url = serve(Router::new().route("/", post(take)));
    rig.watched = vec![SHOP, By::User];
    let _relay = rig.start(&[serve(rig.served.router.clone())], &[]);
    until("five tries", async || declined.lock().unwrap().len() >= 5).await;
    // Pauses of 0.2, 0.4, 0.8 and 1.6 seconds, each less up to a quarter. Load only lengthens them.
    let times = declined.lock().unwrap().clone();
    assert!(times[4] - times[0] > Duration::from_secs(2), "{:?}", times[4] - times[0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_event_for_the_payer_alone_says_so_and_a_replay_takes_its_id() {
    let mut rig = Rig::new(Engine::Sqlite).await;
    let _relay = rig.start(&[serve(rig.served.router.clone())], &[]);
    rig.ends_whole().await;
    let mut taken = rig.taken.lock().unwrap().clone();
    taken.retain(|_, event| event["type"] == "transfer.sent");
    let [(id, event)] = &Vec::from_iter(taken)[..] else { panic!("the shop pays once") };
    assert_eq!(event["data"]["from"], address(SHOP).to_string());
    assert_eq!(rig.replay(SECRET, id).await, StatusCode::NO_CONTENT);
}

/// The story has an advanced deposit, a reclaim, and transfers both ways between listed accounts.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_change_of_a_balance_is_one_event() {
    let mut rig = Rig::new(Engine::Sqlite).await;
    rig.watched = vec![By::User, SHOP, By::Stranger];
    let _relay = rig.start(&[serve(rig.served.router.clone())], &[]);
    let events = || Vec::from_iter(rig.taken.lock().unwrap().values().cloned());
    let is_last = |event: &Value| event["data"]["from"] == address(SHOP).to_string();
    until("the last event", async || events().iter().filter(|it| is_last(it)).count() == 2).await;
    let events = events();
    let credits = ["transfer", "deposit.advanced", "deposit.minted"];
    let credits = events.iter().filter(|event| credits.iter().any(|name| event["type"] == *name));
    let mut credited = std::collections::BTreeSet::new();
    for item in credits.map(|event| &event["data"]) {
        let id = item.get("outpoint").or(item.get("request")).unwrap();
        assert!(credited.insert(id.to_string()), "{id} would be credited twice");
    }
    assert!(credited.len() >= EVENTS + 2);
    for party in &rig.watched {
        let own = events.iter().filter(|event| event["account"] == address(*party).to_string());
        let sum: i64 = own.map(|event| event["change"].as_i64().unwrap()).sum();
        assert_eq!(sum as u64, rig.served.world.state.balance(&party.key().id()).to_sat());
    }
    for name in ["deposit.settled", "advance.paid", "advance.repaid", "withdrawal.reclaimed"] {
        assert_eq!(events.iter().filter(|event| event["type"] == name).count(), 1, "{name}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_keelchain_node_that_lacks_an_old_block_raises_an_alarm() {
    let mut rig = Rig::new(Engine::Sqlite).await;
    let lacking = async |Json(call): Json<Value>| {
        let error = json!({ "code": -1, "message": "Block not available (pruned data)" });
        Json(json!({ "id": call["id"], "result": null, "error": error }))
    };
    rig.keelchain_url = serve(Router::new().route("/", post(lacking)));
    let _relay = rig.start(&[serve(rig.served.router.clone())], &[]);
    let is_raised = async || !rig.get("/health").await.1["alarms"]["challenges_unread"].is_null();
    until("the alarm", is_raised).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_finds_the_challenges_in_each_block_that_quay_buries_in_one_stride() {
    let (mut rig, mut served) = (Rig::new(Engine::Sqlite).await, Served::of(World::new()));
    let challenges = claim_falsely(&mut served.world).map(|[_, challenge]| challenge);
    served.catch_up().await;
    let mined = served.world.state.tip() + 1u32;
    (0..16).for_each(|_| _ = served.world.keelchain.mine(served.world.time_ms));
    served.world.follow();
    while served.world.state.keelchain().buried.height < mined {
        served.world.time_ms += 2_000;
        served.world.pass();
        served.catch_up().await;
    }
    assert!(served.world.state.keelchain().buried.height > mined, "no stride passed that block");
    std::fs::write(rig.folder.path().join("genesis"), served.world.genesis.to_file()).unwrap();
    (rig.keelchain_url, rig.served) = (serve(keelchain(&served)), served);

    let index = rig.database.open(rig.served.replica.network().id).await;
    let _relay = rig.start(&[serve(rig.served.router.clone())], &[]);
    for txid in challenges {
        let is_found = async || {
            let found = index.first(Term::Transaction(txid)).await.unwrap().map(|it| it.record);
            matches!(found, Some(Record::Challenge(it)) if it.mined_height == mined.0)
        };
        until("the Challenge", is_found).await;
    }
}

async fn scrub_all(index: &indexer::Index) {
    let mut place = index.scrub(None).await.unwrap();
    while place.is_some() {
        place = index.scrub(place).await.unwrap();
    }
}

async fn either_copy_of_the_terms_is_enough_and_mends_the_other(engine: Engine) {
    let mut served = Story::told(engine).await.served;
    let index = served.index.clone().unwrap();
    let shops_items = async |served: &mut crate::served::Served| {
        let (mut items, mut cursor) = (Vec::new(), Some(String::new()));
        while let Some(query) = cursor {
            let page = served
                .get(&format!("/v1/history/account/{}?limit=100{query}", address(SHOP)))
                .await;
            items.extend(page["items"].as_array().unwrap().clone());
            cursor = page["next_cursor"].as_str().map(|it| format!("&cursor={it}"));
        }
        items
    };
    let all = shops_items(&mut served).await;
    assert!(!all.is_empty());
    for damage in [
        "UPDATE terms SET position = position | 4096",
        "DELETE FROM terms_copy",
        "DELETE FROM terms",
    ] {
        served.database.as_ref().unwrap().execute(damage).await;
        assert!(shops_items(&mut served).await == all, "{damage}");
        scrub_all(&index).await;
    }
}

async fn no_reader_passes_an_entry_whose_position_is_damaged_and_it_is_put_back(engine: Engine) {
    let mut served = Story::told(engine).await.served;
    let shop = format!("/v1/history/account/{}?kind=transfer&direction=in&limit=1", address(SHOP));
    let (payments, index) =
        (served.get(&shop).await["items"].clone(), served.index.clone().unwrap());
    let (height, number) = payments[0]["cursor"].as_str().unwrap().split_once('-').unwrap();
    let before = Position::new(height.parse().unwrap(), number.parse::<u32>().unwrap() - 1);
    let flip = format!(
        "UPDATE entries SET position = position + 1099511627776 \
         WHERE position = CAST({height} AS BIGINT) * 16777216 + {number}"
    );
    served.database.as_ref().unwrap().execute(flip.leak()).await;
    assert_eq!(served.call(&shop).await.status(), 500);
    assert_eq!(served.call(&format!("/v1/history/block/{height}")).await.status(), 500);
    assert!(index.portion_after(before).await.is_err());

    scrub_all(&index).await;
    assert_eq!(served.get(&shop).await["items"], payments);
    assert!(index.portion_after(before).await.is_ok());
    assert_eq!(index.damaged_block(indexer::history::Origin::Quay), None);
}

async fn a_gap_whose_bounds_are_damaged_is_told_as_it_was(engine: Engine) {
    let database = Database::new(engine);
    let index = database.open(quay_state::NetworkId([7; 32])).await;
    index.skip_to(quay_state::QuayHeight(40)).await.unwrap();
    database.execute("UPDATE history_gaps SET first_height = first_height + 64").await;
    let gaps = async || json!(index.coverage().await.unwrap().gaps);
    assert_eq!(gaps().await, json!([{ "first_height": 1, "last_height": 40 }]));
    index.copy(1..=10, Vec::new()).await.unwrap();
    assert_eq!(gaps().await, json!([{ "first_height": 11, "last_height": 40 }]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_database_that_goes_down_as_it_is_opened_is_not_said_to_be_of_another_version() {
    use sqlx::{AnyConnection, Connection, Executor};
    let (network, database) = (Served::new().replica.network().id, Database::new(Engine::Postgres));
    database.open(network).await;
    let mut holder = AnyConnection::connect(&database.url).await.unwrap();
    holder.execute("BEGIN; LOCK TABLE _sqlx_migrations").await.unwrap();
    let stop_once_it_waits = async {
        let waiters = "SELECT 1 FROM pg_locks WHERE NOT granted";
        while holder.fetch_optional(waiters).await.unwrap().is_none() {
            sleep(Duration::from_millis(20)).await;
        }
        database.stop();
    };
    let (opened, ()) =
        tokio::join!(indexer::Index::connect(&database.url, network), stop_once_it_waits);
    let error = opened.err().unwrap();
    assert!(matches!(error, indexer::Error::Database(_)), "{error}");
    database.start();
    database.execute("UPDATE _sqlx_migrations SET version = 99 WHERE version = 1").await;
    let opened = indexer::Index::connect(&database.url, network).await;
    assert!(matches!(opened, Err(indexer::Error::Migration(_))), "the control");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_event_is_signed_with_each_secret_and_comes_again_no_sooner_than_it_was_asked_to() {
    const NEW_SECRET: &str = "whsec_C2FVsBQIhrscChlQIMV+b5sSYspob7oD";
    let (mut rig, calls) = (Rig::new(Engine::Sqlite).await, Arc::<Mutex<Vec<_>>>::default());
    std::fs::write(rig.folder.path().join("secret"), format!("{SECRET}\r\n{NEW_SECRET}\n"))
        .unwrap();
    let noted = calls.clone();
    let decline = async move |headers: HeaderMap, body: Bytes| {
        let is_signed = |secret| Webhook::new(secret).unwrap().verify(&body, &headers).is_ok();
        noted
            .lock()
            .unwrap()
            .push((std::time::Instant::now(), [SECRET, NEW_SECRET].map(is_signed)));
        (StatusCode::TOO_MANY_REQUESTS, [("retry-after", "2")])
    };
    rig.receiver_url = serve(Router::new().route("/", post(decline)));
    let _relay = rig.start(&[serve(rig.served.router.clone())], &[]);
    until("a second try", async || calls.lock().unwrap().len() > 1).await;
    let calls = calls.lock().unwrap();
    assert_eq!(calls[0].1, [true; 2]);
    assert!(calls[1].0 - calls[0].0 >= Duration::from_secs(2));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_event_comes_again_no_sooner_than_the_date_that_its_receiver_named() {
    let (mut rig, calls) = (Rig::new(Engine::Sqlite).await, Arc::<Mutex<Vec<_>>>::default());
    let noted = calls.clone();
    let decline = async move || {
        noted.lock().unwrap().push(std::time::Instant::now());
        let date = httpdate::fmt_http_date(SystemTime::now() + Duration::from_secs(3));
        (StatusCode::TOO_MANY_REQUESTS, [("retry-after", date)])
    };
    rig.receiver_url = serve(Router::new().route("/", post(decline)));
    let _relay = rig.start(&[serve(rig.served.router.clone())], &[]);
    until("a second try", async || calls.lock().unwrap().len() > 1).await;
    let calls = calls.lock().unwrap();
    assert!(calls[1] - calls[0] >= Duration::from_secs(2));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replay_after_a_gaps_event_begins_where_the_gap_did() {
    let mut rig = Rig::new(Engine::Sqlite).await;
    let _relay = rig.start(&[serve(rig.served.router.clone())], &[]);
    rig.ends_whole().await;
    rig.taken.lock().unwrap().clear();
    let id = format!("gap-1-{}", rig.served.replica.head().height().0);
    assert_eq!(rig.replay(SECRET, &id).await, StatusCode::NO_CONTENT);
    rig.ends_whole().await;
}
