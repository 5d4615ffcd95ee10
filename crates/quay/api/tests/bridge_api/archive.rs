//! Crossings that have left the state, from indexers that lag, restart, miss some, or lie.

use std::sync::Arc;

use axum::routing::post;
use indexer::Index;
use node_runtime::{Alarm, Monitor};
use quay_client::wire::{self, Call, FillGap, ProvenFinished, Search};
use quay_client::{Client, Options};
use quay_state::bridge::{CrossingId, Cursor, Finished, WithdrawalId};
use replica::Replica;
use serde_json::{Value, json};
use testkit::world::{By, World, coins};

use crate::databases::{Database, Engine, on_both};
use crate::pages::{address, list};
use crate::served::{Closed, Served};

on_both!(
    a_damaged_leaf_of_the_archive_is_fetched_again,
    the_archives_scrub_mends_a_rows_keys_and_finds_a_leaf_that_is_damaged_or_lost,
    an_indexer_lists_every_crossing_once_and_another_node_says_that_it_may_not,
    an_indexer_that_catches_up_by_blocks_misses_nothing_however_often_it_is_stopped,
    a_gap_raises_an_alarm_and_is_filled_from_an_honest_indexer_and_not_from_a_liar,
    crossings_from_before_a_gap_that_nobody_can_fill_are_still_listed_and_proven,
    an_empty_index_gets_all_that_an_indexer_which_began_late_has,
    an_index_refuses_another_network_and_another_forks_leaves,
    a_client_takes_no_forged_crossing_and_none_that_it_did_not_ask_for,
    an_indexer_says_that_it_lacks_a_crossing_whose_key_is_damaged,
    a_crossing_is_lacked_only_if_every_indexer_has_caught_up_and_lacks_it,
);

/// Five deposits and five withdrawals end, and only the newest of each kind is still in the state.
/// Withdrawal 2 is never paid, so it is there too.
pub async fn busy(engine: Engine) -> Served {
    let mut served = Served::of(World::with(|it| it.finished_blocks = 12)).indexed(engine).await;
    for nth in 1..=5 {
        if nth == 3 {
            served.world.withdraw(coins(9));
            served.world.mine(1);
        }
        let [coin] = served.world.deposit([coins(nth)]);
        served.world.sweep(coin);
        served.world.earn(0, coins(nth));
        served.world.mine(if nth == 4 { 12 } else { 0 });
    }
    served.catch_up().await;
    served
}

async fn values(served: &mut Served) -> [Value; 2] {
    [
        list(served, By::User, "deposits", "value").await,
        list(served, By::User, "withdrawals", "id").await,
    ]
}

pub fn client(served: &Served, urls: &[String]) -> Client {
    let options = Options { timeout: std::time::Duration::from_secs(5), ..Options::default() };
    Client::with_options(served.replica.network().clone(), urls, options).unwrap()
}

pub fn serve(router: axum::Router) -> String {
    let listener = node_runtime::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(node_runtime::serve(listener, router, node_runtime::Shutdown::new()));
    url
}

async fn open(served: &Served, database: &Database) -> Index {
    database.open(served.replica.network().id).await
}

/// Every leaf that `index` proves under the newest peaks.
pub async fn contents(served: &Served, index: &Index) -> Vec<quay_state::bridge::Archived> {
    let (range, account) = (served.world.state.archive(), By::User.key().id());
    let list = async |from| index.list(range, account, from, 100).await.unwrap();
    [list(Cursor::deposits()).await, list(Cursor::WITHDRAWALS).await].concat()
}

/// Proven answers for the TypeScript client.
pub async fn vectors() -> Value {
    let (mut served, account) = (busy(Engine::Sqlite).await, address(By::User));
    let mut answers = serde_json::Map::new();
    for kind in ["deposits", "withdrawals"] {
        let (mut pages, mut cursor) = (Vec::new(), Some(String::new()));
        while let Some(query) = cursor {
            let page =
                served.get(&format!("accounts/{account}/{kind}?proof=true&limit=2{query}")).await;
            cursor = page["next_cursor"].as_str().map(|it| format!("&cursor={it}"));
            pages.push(page);
        }
        answers.insert(kind.into(), pages.into());
    }
    answers.insert("parameters".into(), served.get("parameters").await);
    answers.insert("oldest".into(), served.get("withdrawals/0?proof=true").await);
    let before_a_gap = after_a_gap(Engine::Sqlite).await.get("withdrawals/0?proof=true").await;
    answers.insert("before_a_gap".into(), before_a_gap);
    answers.into()
}

async fn an_indexer_lists_every_crossing_once_and_another_node_says_that_it_may_not(
    engine: Engine,
) {
    let (mut served, units) = (busy(engine).await, |count| coins(count).to_sat());
    let path = format!("accounts/{}/withdrawals", address(By::User));
    assert_eq!(
        values(&mut served).await,
        [json!([5, 4, 3, 2, 1].map(units)), json!([5, 4, 3, 2, 1, 0])]
    );
    assert_eq!(served.get("withdrawals/0").await["item"]["state"], "paid");
    assert_eq!(served.get(&path).await["has_archive"], true);
    assert_eq!(list(&mut served, By::Stranger, "withdrawals", "id").await, json!([]));

    served.router =
        quay_api::router(served.replica.clone(), Arc::new(Closed), &Monitor::new("test"));
    assert_eq!(values(&mut served).await, [json!([units(5)]), json!([5, 2])]);
    assert_eq!(served.call("withdrawals/0").await.status(), 410);
    assert_eq!(served.get(&path).await["has_archive"], false);
}

#[tokio::test]
async fn a_node_with_no_index_says_that_an_old_withdrawal_is_archived() {
    let mut served = busy(Engine::Sqlite).await;
    assert_eq!(served.call("withdrawals/0").await.status(), 200);
    served.router =
        quay_api::router(served.replica.clone(), Arc::new(Closed), &Monitor::new("test"));
    for (id, expected) in [(0, "archived"), (6, "not_found")] {
        let body = served.call(&format!("withdrawals/{id}")).await.into_body();
        let body = axum::body::to_bytes(body, usize::MAX).await.unwrap();
        assert_eq!(serde_json::from_slice::<Value>(&body).unwrap()["code"], expected);
    }
}

/// The follower takes these blocks dozens at a time, so most rows come and go between two heads.
async fn an_indexer_that_catches_up_by_blocks_misses_nothing_however_often_it_is_stopped(
    engine: Engine,
) {
    let (served, database) = (busy(engine).await, Database::new(engine));
    let upstream = [serve(served.router.clone())];
    let folder = tempfile::tempdir().unwrap();
    let replica = Replica::open(folder.path(), &served.world.genesis, Default::default()).unwrap();
    let goal = served.replica.head().height();
    // A stopped follower's last write may still land, so the watch must begin before the check.
    let mut head = replica.watch();
    while head.borrow_and_update().height() < goal {
        let index = open(&served, &database).await;
        let (upstream, monitor) = (client(&served, &upstream), Monitor::new("test"));
        tokio::select! {
            stopped = follower::follow_into(replica.clone(), Some(index), upstream, &monitor) => panic!("{stopped}"),
            _ = head.changed() => {}
        }
        replica.flush().unwrap();
    }
    let index = open(&served, &database).await;
    assert_eq!(contents(&served, &index).await.len(), 10);
    assert!(index.covers(served.world.state.archive()).await.unwrap());
}

async fn a_gap_raises_an_alarm_and_is_filled_from_an_honest_indexer_and_not_from_a_liar(
    engine: Engine,
) {
    let (mut served, database) = (busy(engine).await, Database::new(engine));
    let (late, whole) = (open(&served, &database).await, served.index.clone().unwrap());
    late.absorb(&served.world.state).await.unwrap();
    served.world.earn(1, coins(1));
    served.catch_up().await;
    late.absorb(&served.world.state).await.unwrap();
    // Its history is whole, so the alarm is the archive's alone.
    late.copy(1..=served.replica.head().height().0, Vec::new()).await.unwrap();
    assert_eq!(contents(&served, &late).await.len(), 1, "it proves what ended after the gap");
    assert!(!late.covers(served.world.state.archive()).await.unwrap());

    let (replica, monitor) = (served.replica.clone(), Monitor::new("test"));
    let router = quay_api::router_with(
        replica,
        Arc::new(Closed),
        &monitor,
        Some(late.clone()),
        <_>::default(),
    );
    let search = Search::OfAccount { account: By::User.key().id(), from: Cursor::WITHDRAWALS };
    assert!(!client(&served, &[serve(router)]).finished(&search).await.unwrap().is_whole);

    let mut lie = whole.stretch(0..10, 4).await.unwrap().unwrap();
    late.fill(&<_>::default(), whole.stretch(0..10, 1).await.unwrap().unwrap()).await.unwrap();
    lie.entries.remove(0);
    lie.entries.swap(0, 1);
    let (prefix, _) = &late.archive_gaps().await.unwrap()[0];
    assert!(matches!(late.fill(prefix, lie.clone()).await, Err(indexer::Error::FalseLeaves)));
    let frames = wire::frames(&[lie]);
    let liar = serve(axum::Router::new().route(FillGap::PATH, post(async || frames)));

    let monitor = Monitor::new("test");
    for (others, is_whole) in
        [(vec![liar.clone()], false), (vec![liar, serve(served.router.clone())], true)]
    {
        let others =
            follower::Sources { archive: Some(client(&served, &others)), ..<_>::default() };
        let mending =
            follower::keep_whole(late.clone(), served.replica.clone(), others, monitor.clone());
        let alarm_follows = async {
            while monitor.is_raised(Alarm::IndexIncomplete) == is_whole {
                tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            }
        };
        tokio::select! { () = mending => unreachable!(), () = alarm_follows => {} }
        assert_eq!(contents(&served, &late).await == contents(&served, &whole).await, is_whole);
    }
}

async fn a_damaged_leaf_of_the_archive_is_fetched_again(engine: Engine) {
    let mut served = busy(Engine::Sqlite).await;
    let (source, database) = (served.index.clone().unwrap(), Database::new(engine));
    served.catch_up().await;
    let (index, head) = (open(&served, &database).await, served.replica.head());
    let others = client(&served, &[serve(served.router.clone())]);
    for damage in [
        "SELECT 1",
        "UPDATE crossings SET row_key = account WHERE leaf = 1",
        "UPDATE crossings SET leaf = 4096 WHERE leaf = 1",
        "UPDATE nodes SET hash = (SELECT hash FROM nodes WHERE position = 1) WHERE position = 0",
    ] {
        database.execute(damage).await;
        let sources = follower::Sources { archive: Some(others.clone()), ..<_>::default() };
        let mending = follower::keep_whole(
            index.clone(),
            served.replica.clone(),
            sources,
            Monitor::new("test"),
        );
        let range = head.state().archive();
        let is_whole = tokio::time::timeout(std::time::Duration::from_secs(60), async {
            while !index.covers(range).await.unwrap()
                || index.scrub_archive(range, 0).await.is_err()
            {
                tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            }
        });
        tokio::select! { () = mending => unreachable!(), ended = is_whole => ended.expect(damage) }
        assert!(contents(&served, &index).await == contents(&served, &source).await, "{damage}");
    }
}

async fn an_empty_index_gets_all_that_an_indexer_which_began_late_has(engine: Engine) {
    let mut served = busy(Engine::Sqlite).await.indexed(Engine::Sqlite).await;
    let (source, database) = (served.index.clone().unwrap(), Database::new(engine));
    source.skip_to(served.replica.head().height()).await.unwrap();
    served.world.earn(1, coins(1));
    served.catch_up().await;
    let empty = open(&served, &database).await;
    empty.skip_to(served.replica.head().height()).await.unwrap();

    let (others, monitor) =
        (client(&served, &[serve(served.router.clone())]), Monitor::new("test"));
    let (history, archive) = (Some(others.clone()), Some(others));
    let sources = follower::Sources { history, archive, ..<_>::default() };
    let mending = follower::keep_whole(empty.clone(), served.replica.clone(), sources, monitor);
    let held = async |it: &Index| (it.coverage().await.unwrap().gaps, contents(&served, it).await);
    let wanted = held(&source).await;
    assert_eq!((wanted.0.len(), wanted.1.len()), (1, 1));
    let copied = async {
        while held(&empty).await != wanted {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    let copied = tokio::time::timeout(std::time::Duration::from_secs(60), copied);
    tokio::select! { () = mending => unreachable!(), done = copied => done.unwrap() }
}

#[tokio::test]
async fn an_index_says_that_it_lacks_crossings_while_it_is_still_fetching_them() {
    let (served, database) = (busy(Engine::Sqlite).await, Database::new(Engine::Sqlite));
    let (index, monitor) = (open(&served, &database).await, Monitor::new("test"));
    index.copy(1..=served.replica.head().height().0, Vec::new()).await.unwrap();
    let slow = [serve(axum::Router::new().fallback(std::future::pending::<()>))];
    let options = Options { timeout: std::time::Duration::from_secs(600), ..Options::default() };
    let archive = Client::with_options(served.replica.network().clone(), &slow, options).ok();
    let sources = follower::Sources { archive, ..<_>::default() };
    tokio::spawn(follower::keep_whole(index, served.replica.clone(), sources, monitor.clone()));
    let raised = async {
        while !monitor.is_raised(Alarm::IndexIncomplete) {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), raised).await.unwrap();
    assert_eq!(serde_json::json!(monitor.health())["archive_gaps"][0]["first"], 0);
}

/// An indexer that was away while six more withdrawals ended, and then found only a snapshot.
async fn after_a_gap(engine: Engine) -> Served {
    let (mut served, folder) = (busy(engine).await, tempfile::tempdir().unwrap());
    let copy =
        |name| Replica::open(&folder.path().join(name), &served.world.genesis, <_>::default());
    let (own, pruned, index) = (copy("own").unwrap(), copy("pruned").unwrap(), served.index.take());
    own.confirm(served.replica.runs_after(<_>::default(), usize::MAX).unwrap()).unwrap();
    (0..6).for_each(|_| _ = served.world.earn(0, coins(1)));
    served.world.mine(13);
    served.catch_up().await;
    let source = client(&served, &[serve(served.router.clone())]);
    pruned.install(follower::download(&source).await.unwrap()).unwrap();
    let (monitor, mut head) = (Monitor::new("test"), own.watch());
    let upstream = client(&served, &[serve(quay_api::router(pruned, Arc::new(Closed), &monitor))]);
    tokio::select! {
        stopped = follower::follow_into(own, index.clone(), upstream, &Monitor::new("test")) => panic!("{stopped}"),
        _ = head.changed() => {}
    }
    index.as_ref().unwrap().absorb(&served.world.state).await.unwrap();
    served
}

async fn crossings_from_before_a_gap_that_nobody_can_fill_are_still_listed_and_proven(
    engine: Engine,
) {
    let mut served = after_a_gap(engine).await;
    let path = format!("accounts/{}/withdrawals", address(By::User));
    assert_eq!(served.get(&path).await["has_archive"], false);
    assert_eq!(list(&mut served, By::User, "withdrawals", "id").await, json!([5, 4, 3, 2, 1, 0]));
    assert_eq!(served.get("withdrawals/0").await["item"]["state"], "paid");
    let search = Search::OfAccount { account: By::User.key().id(), from: Cursor::WITHDRAWALS };
    let found = client(&served, &[serve(served.router.clone())]).finished(&search).await;
    assert_eq!(found.unwrap().crossings.len(), 5);
}

async fn an_index_refuses_another_network_and_another_forks_leaves(engine: Engine) {
    let (served, database) = (busy(engine).await, Database::new(engine));
    drop(open(&served, &database).await);
    let other = Index::connect(&database.url, quay_state::NetworkId([7; 32])).await;
    assert!(matches!(other, Err(indexer::Error::OtherNetwork)));

    let (index, mut forks) = (open(&served, &database).await, [World::new(), World::new()]);
    forks[0].earn(0, coins(1));
    [2, 3].into_iter().for_each(|amount| _ = forks[1].earn(0, coins(amount)));
    index.absorb(&forks[0].state).await.unwrap();
    assert!(matches!(index.absorb(&forks[1].state).await, Err(indexer::Error::Damaged)));
    let found = index.find(forks[1].state.archive(), CrossingId::Withdrawal(WithdrawalId(0))).await;
    assert!(!matches!(found, Ok(Some(_))));
}

async fn a_crossing_is_lacked_only_if_every_indexer_has_caught_up_and_lacks_it(engine: Engine) {
    use quay_client::Lookup;
    let served = busy(engine).await;
    let (head, id) = (served.replica.head(), CrossingId::Withdrawal(WithdrawalId(0)));
    let peaks = head.read(&Search::One(id).keys()).unwrap();
    let (earlier, leaves) = Default::default();
    let denial = wire::frames(&[ProvenFinished { peaks, earlier, leaves, is_whole: true }]);
    let denier = serve(axum::Router::new().route(Search::PATH, post(async || denial)));
    let (honest, broken) = (serve(served.router.clone()), serve(axum::Router::new()));
    let look_up = async |urls: &[&String], height| {
        let client = Client::preferring_first(served.replica.network().clone(), urls).unwrap();
        client.look_up(id, height).await.unwrap()
    };
    let (now, later) = (head.height(), head.height().next());
    assert!(matches!(look_up(&[&denier], later).await, Lookup::Unknown(_)));
    assert!(matches!(look_up(&[&denier, &broken], now).await, Lookup::Unknown(_)));
    assert!(matches!(look_up(&[&denier, &honest], now).await, Lookup::Proven(_)));
    assert!(matches!(look_up(&[&denier], now).await, Lookup::Lacked));
}

async fn a_client_takes_no_forged_crossing_and_none_that_it_did_not_ask_for(engine: Engine) {
    let served = busy(engine).await;
    let (head, id) = (served.replica.head(), |id| CrossingId::Withdrawal(WithdrawalId(id)));
    let honest = client(&served, &[serve(served.router.clone())]);
    let found = honest.finished(&Search::One(id(0))).await.unwrap();
    assert!(
        found.is_whole
            && matches!(&found.crossings[..], [Finished::Withdrawal(_, row)] if row.amount == coins(1))
    );

    let index = served.index.as_ref().unwrap();
    let leaf = async |nth| index.find(head.state().archive(), id(nth)).await.unwrap().unwrap();
    let (own, other) = (leaf(0).await, leaf(1).await);
    let mut forged = own.clone();
    forged.entry.value = other.entry.value.clone();
    let answers = [
        (vec![own.clone()], true),
        (vec![forged], false),
        (vec![other], false),
        (vec![own; 2], false),
    ];
    for (leaves, is_taken) in answers {
        let peaks = head.read(&[quay_state::keys::archive(&()).bytes().clone()]).unwrap();
        let frames =
            wire::frames(&[ProvenFinished { peaks, earlier: Vec::new(), leaves, is_whole: true }]);
        let node = serve(axum::Router::new().route(Search::PATH, post(async || frames)));
        assert_eq!(client(&served, &[node]).finished(&Search::One(id(0))).await.is_ok(), is_taken);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_notices_that_an_indexer_has_left_a_crossing_out() {
    let served = busy(Engine::Sqlite).await;
    let (head, account) = (served.replica.head(), By::User.key().id());
    let (index, from) = (served.index.as_ref().unwrap(), Cursor::WITHDRAWALS);
    let all = index.list(head.state().archive(), account, from, 100).await.unwrap();
    let passes_for_whole = async |leaves| {
        let peaks = head.read(&Search::OfAccount { account, from }.keys()).unwrap();
        let frames =
            wire::frames(&[ProvenFinished { peaks, earlier: Vec::new(), leaves, is_whole: true }]);
        let node = serve(axum::Router::new().route(Search::PATH, post(async || frames)));
        let client = Client::new(served.replica.network().clone(), &[node]).unwrap();
        client.finished(&Search::OfAccount { account, from }).await.is_ok_and(|it| it.is_whole)
    };
    assert!(all.len() == 5 && passes_for_whole(all.clone()).await, "the true list is taken");
    let cut = [&all[..2], &all[3..]].concat();
    assert!(!passes_for_whole(cut).await, "a list that lacks a crossing passes for whole");
}

/// An indexer that says that it has the whole archive, and never lists withdrawal `hidden`.
fn hiding(served: &Served, hidden: u64) -> String {
    let (head, index) = (served.replica.head(), served.index.clone().unwrap());
    let answer = move |body: axum::body::Bytes| async move {
        let search: Search = quay_state::codec::decode(&body).unwrap();
        let Search::OfAccount { account, from } = search else { unreachable!() };
        let mut leaves = index.list(head.state().archive(), account, from, 101).await.unwrap();
        leaves.retain(|it| it.entry.key != CrossingId::Withdrawal(WithdrawalId(hidden)).key());
        leaves.truncate(Search::FOUND_MAX);
        let peaks = head.read(&search.keys()).unwrap();
        wire::frames(&[ProvenFinished { peaks, earlier: Vec::new(), leaves, is_whole: true }])
    };
    serve(axum::Router::new().route(Search::PATH, post(answer)))
}

async fn withdrawals_at(served: &Served, urls: &[String], since: u32) -> (usize, bool) {
    let client = Client::new(served.replica.network().clone(), urls).unwrap();
    let list = (By::User.key().id(), Cursor::WITHDRAWALS);
    let found = client.finished_of(list, (10, 1_000), params::KeelHeight(since)).await.unwrap();
    (found.crossings.len(), found.is_whole)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_client_prefers_a_whole_list_and_takes_no_old_one_for_whole() {
    let served = busy(Engine::Sqlite).await;
    let (honest, tip) = (serve(served.router.clone()), served.world.state.tip().0);
    for hidden in [0, 3, 5] {
        let urls = [hiding(&served, hidden), honest.clone()];
        assert_eq!(withdrawals_at(&served, &urls[..1], tip).await, (4, false));
        assert_eq!(withdrawals_at(&served, &urls, tip).await, (5, true));
    }
    assert_eq!(withdrawals_at(&served, &[honest], tip + 1).await, (5, false));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_list_of_several_pages_is_whole_only_if_each_is() {
    let mut served = Served::of(World::new()).indexed(Engine::Sqlite).await;
    (0..120).for_each(|_| _ = served.world.earn(0, coins(1)));
    served.catch_up().await;
    assert_eq!(withdrawals_at(&served, &[serve(served.router.clone())], 0).await, (120, true));
    for hidden in [0, 10, 20, 119] {
        assert_eq!(withdrawals_at(&served, &[hiding(&served, hidden)], 0).await, (119, false));
    }
}

async fn an_indexer_says_that_it_lacks_a_crossing_whose_key_is_damaged(engine: Engine) {
    let mut served = busy(engine).await;
    let path = |kind| format!("accounts/{}/{kind}?limit=1", address(By::User));
    let damage = "UPDATE crossings SET account = row_key WHERE leaf = 0";
    served.database.as_ref().unwrap().execute(damage).await;
    assert_eq!(served.get(&path("deposits")).await["has_archive"], false);
    assert_eq!(served.get(&path("withdrawals")).await["has_archive"], true);
}

#[tokio::test]
async fn an_indexer_that_lacks_a_crossing_whose_key_is_damaged_mends_it_or_raises_an_alarm() {
    let mut served = busy(Engine::Sqlite).await;
    let path = format!("accounts/{}/deposits?limit=1", address(By::User));
    let damage = "UPDATE crossings SET account = row_key WHERE leaf = 0";
    served.database.as_ref().unwrap().execute(damage).await;
    assert_eq!(served.get(&path).await["has_archive"], false);

    let (index, monitor) = (served.index.clone().unwrap(), Monitor::new("test"));
    let mending =
        follower::keep_whole(index, served.replica.clone(), <_>::default(), monitor.clone());
    // The alarm waits for ten seconds.
    _ = tokio::time::timeout(std::time::Duration::from_secs(15), mending).await;
    let is_mended = served.get(&path).await["has_archive"] == true;
    assert!(is_mended || monitor.is_raised(Alarm::IndexIncomplete), "its owner is not told");
}

async fn the_archives_scrub_mends_a_rows_keys_and_finds_a_leaf_that_is_damaged_or_lost(
    engine: Engine,
) {
    for (damage, can_be_mended) in [
        ("UPDATE crossings SET account = row_key", true),
        ("UPDATE crossings SET place = row_key", true),
        ("UPDATE crossings SET row_key = account WHERE leaf = 1", false),
        ("UPDATE crossings SET leaf = 4096 WHERE leaf = 1", false),
    ] {
        let served = busy(engine).await;
        let (index, database) = (served.index.as_ref().unwrap(), served.database.as_ref().unwrap());
        let (head, clean) = (served.replica.head(), database.rows().await);
        assert_eq!(index.scrub_archive(head.state().archive(), 0).await.unwrap(), 0);
        database.execute(damage).await;
        assert_ne!(database.rows().await, clean);
        let scrubbed = index.scrub_archive(head.state().archive(), 0).await;
        assert_eq!(
            [scrubbed.is_ok(), database.rows().await == clean],
            [can_be_mended; 2],
            "{damage}"
        );
    }
}

#[tokio::test]
async fn a_sound_built_in_index_passes_the_check_open_or_closed_and_gains_no_file() {
    let (served, folder) = (Served::new(), tempfile::tempdir().unwrap());
    let file = folder.path().join("index.sqlite");
    let index = Index::open(&file, served.replica.network().id).await.unwrap();
    Index::probe_file(&file).await.unwrap();
    index.close().await.unwrap();

    let copies = tempfile::tempdir().unwrap();
    std::fs::copy(&file, copies.path().join("index.sqlite")).unwrap();
    Index::probe_file(&copies.path().join("index.sqlite")).await.unwrap();
    assert_eq!(std::fs::read_dir(copies.path()).unwrap().count(), 1);
}

#[tokio::test]
async fn a_built_in_index_that_cannot_be_opened_fails_the_doctors_check() {
    let (served, folder) = (Served::new(), tempfile::tempdir().unwrap());
    let (config, file) = (folder.path().join("relay.toml"), folder.path().join("index.sqlite"));
    let text = "genesis_file = 'genesis'\ndata_dir = '.'\napi_listen = '127.0.0.1:0'\n\
                upstream = ['http://127.0.0.1:1']\nindex = true";
    std::fs::write(&config, text).unwrap();
    std::fs::write(&file, [0; 4096]).unwrap();
    let (config, network) = (relay::Config::load(&config).unwrap(), served.replica.network());
    assert!(Index::open(&file, network.id).await.is_err(), "the control");
    assert!(relay::check_index(&config, network).await.is_err(), "it passes the check");
}

#[tokio::test]
async fn the_archives_scrub_notices_that_the_databases_own_index_has_lost_a_row() {
    let served = busy(Engine::Sqlite).await;
    let (database, range) = (served.database.as_ref().unwrap(), served.world.state.archive());
    for (name, columns) in [("by_key", "row_key"), ("by_account", "account, place")] {
        let whole = format!("CREATE INDEX crossings_{name} ON crossings ({columns})");
        let damage = format!(
            "DROP INDEX crossings_{name}; {whole} WHERE leaf > 0; PRAGMA writable_schema = ON; \
             UPDATE sqlite_schema SET sql = '{whole}' WHERE name = 'crossings_{name}'"
        );
        database.execute(damage).await;
        let scrubbed = open(&served, database).await.scrub_archive(range, 0).await;
        assert!(matches!(scrubbed, Err(indexer::Error::DamagedLookup)), "{name}");
        database.execute("REINDEX crossings").await;
        open(&served, database).await.scrub_archive(range, 0).await.unwrap();
    }
}
