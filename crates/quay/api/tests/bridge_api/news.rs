//! A wallet's one stream.

use std::net::IpAddr;
use std::sync::Arc;

use axum::body::BodyDataStream;
use futures::StreamExt;
use node_runtime::{Limits, Shutdown};
use quay_state::{Action, Amount};
use serde_json::{Value, json};
use testkit::world::{By, World, coins};

use crate::archive::serve;
use crate::databases::Engine;
use crate::pages::address;
use crate::served::{Closed, Served};

struct Stream {
    body: BodyDataStream,
    events: Vec<(String, Value)>,
    cursor: String,
}

impl Stream {
    /// Opens the user's stream, and reads until it has caught up.
    async fn open(served: &mut Served, cursor: Option<&str>) -> Self {
        let query = cursor.map(|it| format!("?cursor={it}")).unwrap_or_default();
        let response = served.call(&format!("{}{query}", path())).await;
        assert_eq!(response.status(), 200);
        let body = response.into_body().into_data_stream();
        let mut stream = Self { body, events: Vec::new(), cursor: String::new() };
        stream.until(|it| !it.all("head", "head").is_empty()).await;
        stream
    }

    async fn until(&mut self, is_done: impl Fn(&Self) -> bool) {
        while !is_done(self) {
            let text = String::from_utf8(self.body.next().await.unwrap().unwrap().into()).unwrap();
            for event in text.split_terminator("\n\n") {
                let field = |name| event.lines().find_map(|line| line.strip_prefix(name));
                let data = serde_json::from_str(field("data: ").unwrap()).unwrap();
                self.events.push((field("event: ").unwrap().to_owned(), data));
                field("id: ").inspect(|id| self.cursor = (*id).to_owned());
            }
        }
    }

    /// One field of each event of this name. Lists are joined.
    fn all(&self, name: &str, field: &str) -> Vec<Value> {
        let fields = self.events.iter().filter(|it| it.0 == name).map(|it| &it.1[field]);
        fields.flat_map(|it| it.as_array().cloned().unwrap_or_else(|| vec![it.clone()])).collect()
    }

    fn payments(&self) -> Vec<u64> {
        self.all("payments", "items").iter().map(|it| it["amount"].as_u64().unwrap()).collect()
    }

    fn withdrawals(&self) -> Vec<Value> {
        let all = self.all("crossings", "withdrawals");
        all.iter().map(|it| json!([it["id"], it["state"], it["confirmations"]])).collect()
    }
}

fn path() -> String {
    format!("/v1/wallets/{}/updates", address(By::User))
}

fn pay(served: &mut Served, units: u64) {
    let action = Action::transfer(By::Stranger.key().id(), Amount::from_sat(units));
    let fee = served.world.state.rules().fee;
    assert!(served.world.request(By::User, fee, action).is_accepted());
}

#[tokio::test]
async fn a_stream_follows_a_withdrawal_block_by_block_and_says_nothing_twice() {
    let mut served = Served::new();
    let funding = served.world.operator_coin(0);
    let mut stream = Stream::open(&mut served, None).await;
    let id = served.world.withdraw(coins(1));
    served.world.mine(1);
    served.catch_up().await;
    stream.until(|it| it.withdrawals().contains(&json!([0, "batched", 0]))).await;
    stream.events.clear();

    let payout = served.world.payout(0, served.world.batch_of(id), funding).unwrap();
    served.world.send(&payout);
    let mut wanted = Vec::new();
    for depth in 1..=6 {
        served.world.mine(1);
        served.catch_up().await;
        wanted.push(json!([0, if depth < 6 { "mined" } else { "paid" }, depth]));
        stream.until(|it| it.withdrawals().len() >= wanted.len()).await;
        assert_eq!(stream.withdrawals(), wanted);
    }
}

#[tokio::test]
async fn a_cursor_gives_each_payment_since_and_none_before() {
    let mut served = Served::new().indexed(Engine::Sqlite).await;
    pay(&mut served, 1);
    let mut first = Stream::open(&mut served, None).await;
    pay(&mut served, 2);
    served.catch_up().await;
    first.until(|it| !it.payments().is_empty()).await;
    assert_eq!(first.payments(), [2]);

    // More than one page.
    (3..=130).for_each(|units| pay(&mut served, units));
    let second = Stream::open(&mut served, Some(&first.cursor)).await;
    assert_eq!(second.payments(), Vec::from_iter(3..=130));
    assert_eq!(second.all("payments", "proofs").len(), 128);
    let balance = served.world.state.accounts.get(&By::User.key().id()).unwrap().balance;
    assert_eq!(second.all("account", "balance"), [balance.to_sat()]);
    assert!(Stream::open(&mut served, Some(&second.cursor)).await.payments().is_empty());
}

#[tokio::test]
async fn a_crossing_that_came_and_went_while_the_wallet_was_away_is_told_or_said_to_be_missing() {
    let come_back = async |mut served: Served| {
        served.world.earn(0, coins(1));
        let cursor = Stream::open(&mut served, None).await.cursor;
        served.world.earn(0, coins(1));
        served.world.mine(13);
        assert!(served.world.state.withdrawals.is_empty());
        let stream = Stream::open(&mut served, Some(&cursor)).await;
        (stream.withdrawals(), stream.all("gap", "of"))
    };
    let served = || Served::of(World::with(|it| it.finished_blocks = 12));
    let indexer = served().indexed(Engine::Sqlite).await;
    assert_eq!(come_back(indexer).await, (vec![json!([1, "paid", 6])], vec![]));
    assert_eq!(come_back(served()).await, (vec![], vec![json!("crossings")]));
}

#[tokio::test]
async fn a_bad_cursor_or_script_is_refused() {
    let mut served = Served::new();
    let many = format!("scripts={}", ["51"; 65].join(","));
    for query in ["cursor=7", "cursor=1-0.0.0", "cursor=1-0.0.0.x", "scripts=5", &many] {
        assert_eq!(served.call(&format!("{}?{query}", path())).await.status(), 400, "{query}");
    }
    assert_eq!(served.call(&format!("{}?cursor=999-0.0.0.0", path())).await.status(), 503);
}

#[tokio::test]
async fn a_node_that_is_full_of_listeners_keeps_them_and_answers_other_calls() {
    const LISTENERS: u8 = 6;
    let mut served = Served::new();
    served.catch_up().await;
    let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let limits = Limits { connections: 12, listeners: LISTENERS.into(), ..Limits::MEMBER };
    let routes = served.router.clone();
    tokio::spawn(node_runtime::serve_within(limits, listener, None, routes, Shutdown::new()));
    let call = async |host: u8, path: &str| {
        let http = tls::client().local_address(IpAddr::from([127, 0, 0, host])).build().unwrap();
        (http.get(format!("{url}{path}")).send().await.unwrap(), http)
    };
    let mut crowd = Vec::new();
    for host in 1..=40 {
        let caller = call(host, &path()).await;
        assert_eq!(caller.0.status(), if host <= LISTENERS { 200 } else { 429 });
        crowd.push(caller);
    }
    assert_eq!(call(1, "/health").await.0.status(), 200);

    served.world.withdraw(coins(1));
    served.catch_up().await;
    for (stream, _) in &mut crowd[..LISTENERS.into()] {
        while !stream.chunk().await.unwrap().unwrap().starts_with(b"event: crossings") {}
    }
}

#[tokio::test]
async fn a_payment_is_proven_after_its_block_is_dropped() {
    let mut served = Served::new().indexed(Engine::Sqlite).await;
    let cursor = Stream::open(&mut served, None).await.cursor;
    (1..=2).for_each(|units| pay(&mut served, units));
    let proofs = Stream::open(&mut served, Some(&cursor)).await.all("payments", "proofs");
    assert_eq!(proofs.len(), 2);

    let (folder, network) = (tempfile::tempdir().unwrap(), served.replica.network().clone());
    let late =
        replica::Replica::open(folder.path(), &served.world.genesis, <_>::default()).unwrap();
    let source = quay_client::Client::new(network, &[serve(served.router.clone())]).unwrap();
    late.install(follower::download(&source).await.unwrap()).unwrap();
    let (sink, monitor) = (Arc::new(Closed), node_runtime::Monitor::new("test"));
    served.router =
        quay_api::router_with(late, sink, &monitor, served.index.clone(), <_>::default());
    assert_eq!(Stream::open(&mut served, Some(&cursor)).await.all("payments", "proofs"), proofs);
}

#[tokio::test]
async fn a_payment_that_the_node_cannot_prove_is_told_as_a_gap() {
    let mut served = Served::new().indexed(Engine::Sqlite).await;
    let cursor = Stream::open(&mut served, None).await.cursor;
    (1..=2).for_each(|units| pay(&mut served, units));
    let whole = Stream::open(&mut served, Some(&cursor)).await;
    assert_eq!((whole.payments(), whole.all("gap", "of")), (vec![1, 2], vec![]));

    // An index that has copied a block from another has its entries, and no proof.
    let first = &whole.all("payments", "items")[0]["height"];
    let forget = format!("DELETE FROM proofs WHERE height = {first}");
    served.database.as_ref().unwrap().execute(&forget).await;
    let (folder, network) = (tempfile::tempdir().unwrap(), served.replica.network().clone());
    let late =
        replica::Replica::open(folder.path(), &served.world.genesis, <_>::default()).unwrap();
    let source = quay_client::Client::new(network, &[serve(served.router.clone())]).unwrap();
    late.install(follower::download(&source).await.unwrap()).unwrap();
    let (sink, monitor) = (Arc::new(Closed), node_runtime::Monitor::new("test"));
    served.router =
        quay_api::router_with(late, sink, &monitor, served.index.clone(), <_>::default());
    let stream = Stream::open(&mut served, Some(&cursor)).await;
    assert_eq!(stream.all("payments", "proofs"), whole.all("payments", "proofs")[1..]);
    assert_eq!((stream.payments(), stream.all("gap", "of")), (vec![2], vec![json!("payments")]));
}
