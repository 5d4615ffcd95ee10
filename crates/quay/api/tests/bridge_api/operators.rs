//! The archive as operators keep it, on a bridge that has no indexer.

use std::sync::Arc;
use std::time::Duration;

use follower::LeafStore;
use node_runtime::{Alarm, Monitor};
use quay_client::wire::Search;
use quay_state::bridge::{Archive, Archived, CrossingId, Cursor, Finished, WithdrawalId};
use quay_state::{AccountId, Entry, codec, keys};
use replica::Replica;
use serde_json::json;
use sqlx::{ConnectOptions, sqlite::SqliteConnectOptions};
use testkit::world::{By, coins};

use crate::archive::{busy, client, contents, serve};
use crate::databases::Engine;
use crate::pages::{address, list};
use crate::served::{Closed, Served};

/// What an operator's process puts together for the archive.
struct Operator {
    replica: Replica,
    store: LeafStore,
    monitor: Monitor,
    router: axum::Router,
    url: String,
    _folder: tempfile::TempDir,
}

impl Operator {
    /// It fills its gaps from the nodes at `others`.
    fn start(served: &Served, others: &[&String]) -> Self {
        Self::with_archive_in("", served, others)
    }

    /// Its archive is in this `subfolder` of its data folder.
    fn with_archive_in(subfolder: &str, served: &Served, others: &[&String]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let archive = &folder.path().join(subfolder);
        let replica = Replica::open(folder.path(), &served.world.genesis, <_>::default()).unwrap();
        let (store, monitor) = (LeafStore::in_folder(archive), Monitor::new("test"));
        let others = Vec::from_iter(others.iter().copied().cloned());
        let others = Arc::new(move |_: &_| others.clone());
        tokio::spawn(follower::keep_archive(
            store.clone(),
            replica.clone(),
            others,
            monitor.clone(),
        ));
        let router = quay_api::router_with_archive(
            replica.clone(),
            Arc::new(Closed),
            &monitor,
            store.clone(),
        );
        Self { replica, store, monitor, url: serve(router.clone()), router, _folder: folder }
    }

    /// Takes every new block at once, so that most rows come and go between two heads.
    fn follow(&self, served: &Served) {
        let runs = served.replica.runs_after(self.replica.head().height(), usize::MAX).unwrap();
        self.replica.confirm(runs).unwrap();
    }

    async fn jump(&self, served: &Served) {
        let source = client(served, &[serve(served.router.clone())]);
        self.replica.install(follower::download(&source).await.unwrap()).unwrap();
    }

    async fn contents(&self) -> Vec<Archived> {
        let (range, account) = (self.replica.head().state().archive().clone(), By::User.key().id());
        let list = async |from| self.store.list(&range, account, from, 100).await.unwrap();
        [list(Cursor::deposits()).await, list(Cursor::WITHDRAWALS).await].concat()
    }

    /// Waits until it proves just what an indexer does.
    async fn until_whole(&self, served: &Served) {
        let whole = contents(served, served.index.as_ref().unwrap()).await;
        until("the whole archive", async || self.contents().await == whole).await;
    }

    async fn execute(&self, sql: &'static str) {
        let options = SqliteConnectOptions::new().filename(self.store.file());
        sqlx::query(sql).execute(&mut options.connect().await.unwrap()).await.unwrap();
    }
}

pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), waiting).await.expect(what);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bridge_with_no_indexer_still_shows_an_old_withdrawal() {
    let mut served = busy(Engine::Sqlite).await;
    let operator = Operator::start(&served, &[]);
    operator.follow(&served);
    operator.until_whole(&served).await;
    served.router = operator.router.clone();
    assert_eq!(served.call("withdrawals/0").await.status(), 200, "no member has it");
    assert_eq!(list(&mut served, By::User, "withdrawals", "id").await, json!([5, 4, 3, 2, 1, 0]));
    let page = served.get(&format!("accounts/{}/deposits?proof=true", address(By::User))).await;
    assert_eq!((&page["has_archive"], page["items"].as_array().unwrap().len()), (&json!(true), 5));
    let search = Search::OfAccount { account: By::User.key().id(), from: Cursor::WITHDRAWALS };
    let found = client(&served, &[operator.url]).finished(&search).await.unwrap();
    assert_eq!((found.is_whole, found.crossings.len()), (true, 5));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_operator_or_an_indexer_that_missed_leaves_gets_them_from_an_operator() {
    let mut served = busy(Engine::Sqlite).await;
    let early = Operator::start(&served, &[]);
    let late = Operator::start(&served, &[&early.url]);
    late.jump(&served).await;
    served.world.earn(1, coins(1));
    served.catch_up().await;
    [&early, &late].iter().for_each(|operator| operator.follow(&served));
    late.until_whole(&served).await;

    let database = crate::databases::Database::new(Engine::Sqlite);
    let index = database.open(served.replica.network().id).await;
    let archive = Some(client(&served, std::slice::from_ref(&late.url)));
    let sources = follower::Sources { archive, ..<_>::default() };
    let monitor = Monitor::new("test");
    tokio::spawn(follower::keep_whole(index.clone(), served.replica.clone(), sources, monitor));
    let whole = late.contents().await;
    until("the index", async || contents(&served, &index).await == whole).await;
}

/// So it is on an upgraded bridge, whose operators kept nothing before.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_operator_gets_the_leaves_after_a_gap_that_all_the_others_have() {
    let mut served = busy(Engine::Sqlite).await;
    let older = Operator::start(&served, &[]);
    older.jump(&served).await;
    served.world.earn(1, coins(1));
    served.world.mine(13);
    served.catch_up().await;
    older.follow(&served);
    until("the later leaf", async || older.contents().await.len() == 1).await;
    let newer = Operator::start(&served, &[&older.url]);
    let source = client(&served, std::slice::from_ref(&older.url));
    newer.replica.install(follower::download(&source).await.unwrap()).unwrap();
    until("the copy", async || newer.contents().await == older.contents().await).await;
    assert!(!newer.monitor.is_raised(Alarm::DutyFailing));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_that_cannot_be_written_holds_up_no_block_and_loses_no_leaf() {
    let mut served = busy(Engine::Sqlite).await;
    let operator = Operator::with_archive_in("missing", &served, &[]);
    operator.follow(&served);
    assert_eq!(operator.replica.head().height(), served.replica.head().height());
    served.router = operator.router.clone();
    let page = served.get(&format!("accounts/{}/withdrawals", address(By::User))).await;
    assert_eq!((&page["has_archive"], page["items"].as_array().unwrap().len()), (&json!(false), 2));
    until("the alarm", async || operator.monitor.is_raised(Alarm::DutyFailing)).await;
    std::fs::create_dir(operator.store.file().parent().unwrap()).unwrap();
    until("its end", async || !operator.monitor.is_raised(Alarm::DutyFailing)).await;
    operator.until_whole(&served).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_page_is_fetched_again_and_a_spoilt_or_foreign_archive_is_set_aside() {
    let served = busy(Engine::Sqlite).await;
    let sound = Operator::start(&served, &[]);
    let damaged = Operator::start(&served, &[&sound.url]);
    [&sound, &damaged].iter().for_each(|operator| operator.follow(&served));
    damaged.until_whole(&served).await;
    damaged.execute("UPDATE pages SET body = substr(body, 2)").await;
    assert_eq!(damaged.contents().await, []);
    damaged.until_whole(&served).await;

    let moved = Operator::start(&served, &[&sound.url]);
    moved.store.append(&Archive::default(), &made_up(&served, 3)).await.unwrap();
    moved.follow(&served);
    moved.until_whole(&served).await;
    assert!(moved.store.file().with_extension("other.sqlite").exists());

    let spoilt = Operator::with_archive_in("later", &served, &[&sound.url]);
    let (file, ready) = (spoilt.store.file(), tempfile::tempdir().unwrap());
    std::fs::write(ready.path().join(file.file_name().unwrap()), [7; 50_000]).unwrap();
    std::fs::rename(ready.path(), file.parent().unwrap()).unwrap();
    spoilt.jump(&served).await;
    let is_whole = async || spoilt.store.gaps(10).await.is_ok_and(|gaps| gaps.is_empty());
    until("a new file", is_whole).await;
    spoilt.until_whole(&served).await;
}

/// Finished withdrawals with the ids from 0, of seven accounts in turn.
fn made_up(served: &Served, count: u64) -> Vec<Entry> {
    let state = &served.world.state;
    let leaves = state.finished_since(state.archive().leaves - 1).unwrap();
    let Some(Finished::Withdrawal(_, mut row)) = Finished::of(&leaves[0]) else { panic!() };
    let leaf = |id: u64| {
        row.account = AccountId([(id % 7) as u8 * 2; 32]);
        let key = keys::withdrawals(&WithdrawalId(id)).bytes().clone();
        Entry { key, value: codec::encode(&row).into() }
    };
    (0..count).map(leaf).collect()
}

/// More leaves than wait to be dealt into buckets, in batches that fit no page, and with a gap that is
/// filled last.
#[tokio::test]
async fn a_large_archive_proves_each_leaf_and_lists_an_account_in_order() {
    let (leaves, folder) =
        (made_up(&busy(Engine::Sqlite).await, 70_000), tempfile::tempdir().unwrap());
    let (store, mut range, mut skipped) =
        (LeafStore::in_folder(folder.path()), Archive::default(), None);
    for (nth, batch) in leaves.chunks(1_111).enumerate() {
        match nth {
            9 => skipped = Some((range.clone(), batch)),
            _ => store.append(&range, batch).await.unwrap(),
        }
        batch.iter().for_each(|leaf| drop(range.push(leaf)));
    }
    let store = LeafStore::in_folder(folder.path());
    assert_eq!(store.gaps(range.leaves).await.unwrap(), vec![9_999..11_110; 1]);
    let (prefix, batch) = skipped.unwrap();
    store.append(&prefix, batch).await.unwrap();
    for id in (0..70_000).step_by(997).chain([9_998, 9_999, 11_109, 11_110, 69_999]) {
        let found = store.find(&range, CrossingId::Withdrawal(WithdrawalId(id))).await.unwrap();
        assert_eq!(found.map(|leaf| leaf.entry).as_ref(), Some(&leaves[id as usize]), "{id}");
    }
    let (account, from) = (AccountId([6; 32]), Cursor::Withdrawal(WithdrawalId(11_300)));
    let listed = store.list(&range, account, from, 100).await.unwrap();
    let expected = (0..=11_300).rev().filter(|id| id % 7 == 3).take(100);
    assert!(listed.iter().map(|leaf| leaf.index).eq(expected));
    assert_eq!(store.count(&range, account, from).await.unwrap(), 10_000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_wallet_asks_operators_for_what_an_indexer_does_not_find() {
    let served = busy(Engine::Sqlite).await;
    let operator = Operator::start(&served, &[]);
    operator.follow(&served);
    operator.until_whole(&served).await;
    let damage = "UPDATE crossings SET row_key = place, account = place";
    served.database.as_ref().unwrap().execute(damage).await;
    let (network, indexer) = (served.replica.network().clone(), serve(served.router.clone()));
    let mut quay_urls =
        Vec::from_iter(network.sequencers.iter().map(|_| serve(served.router.clone())));
    quay_urls.push(operator.url.clone());
    let genesis = served.world.genesis.state().unwrap();
    let public = wallet::Public::new(network, &genesis, quay_urls, "http://127.0.0.1:1".into());
    for index_urls in [Vec::new(), vec![indexer]] {
        let bridge = wallet::Bridge::new(wallet::Public { index_urls, ..public.clone() }).unwrap();
        assert!(bridge.finished(CrossingId::Withdrawal(WithdrawalId(0))).await.is_some());
        let found = bridge.finished_of(By::User.key().id(), Cursor::deposits(), 10).await.unwrap();
        assert_eq!((found.is_whole, found.crossings.len()), (true, 5));
    }
}
