//! An index takes no payment from a past that retired keys made up.

use std::sync::Arc;
use std::time::Duration;

use follower::Sources;
use indexer::Index;
use indexer::history::{Direction, Kind, Order, Paging, Record, Term};
use node_runtime::{Alarm, Monitor};
use quay_state::QuayHeight;
use sqlx::{ConnectOptions, Executor, sqlite::SqliteConnectOptions};
use tempfile::TempDir;

use crate::follower::chain::{Chain, SHOP};
use crate::follower::following::reaches;

/// The real chain, on which every founder is replaced and the shop gets 40 payments of one unit, and
/// a rival that the founders' keys have signed since.
fn real_and_forged(history_bytes: u64) -> (Arc<Chain>, Arc<Chain>) {
    let (real, forged) = (Chain::keeping(history_bytes), Chain::at_genesis());
    (0..3).for_each(|_| drop(real.grow(Vec::new())));
    real.turn_over();
    forged.grow(vec![forged.pay(0, 99_000_000)]);
    (real, forged)
}

struct Indexer {
    index: Index,
    monitor: Monitor,
    folder: TempDir,
}

impl Indexer {
    async fn new(chain: &Chain) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let index = Index::open(&folder.path().join("index"), chain.replica.network().id).await;
        Self { index: index.unwrap(), monitor: Monitor::new("test"), folder }
    }

    /// Mends the index from `source` until it is whole or has raised its alarm.
    async fn mend(&self, own: &Chain, source: &Arc<Chain>) {
        let blocks = (vec![source.serve()], own.genesis.clone(), self.folder.path().join("replay"));
        let sources = Sources { blocks: Some(blocks), ..Sources::default() };
        let (index, replica) = (self.index.clone(), own.replica.clone());
        let mending =
            tokio::spawn(follower::keep_whole(index, replica, sources, self.monitor.clone()));
        while !self.index.coverage().await.unwrap().gaps.is_empty()
            && !self.monitor.is_raised(Alarm::IndexIncomplete)
        {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        mending.abort();
    }

    async fn payments(&self) -> Vec<u64> {
        let paging = Paging { cursor: None, limit: 100, order: Order::Oldest };
        let terms = [Term::Account(SHOP, Kind::Transfer, Direction::In)];
        let items = self.index.page(&terms, paging).await.unwrap().items.into_iter();
        let amount = |record| if let Record::Transfer(it) = record { it.amount } else { 0 };
        items.map(|item| amount(item.record)).collect()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gap_is_filled_only_with_blocks_that_lead_to_the_indexers_own() {
    let (real, forged) = real_and_forged(u64::MAX);
    (0..100).for_each(|_| drop(forged.grow(Vec::new())));
    let indexer = Indexer::new(&real).await;
    indexer.index.skip_to(real.replica.head().height()).await.unwrap();
    indexer.mend(&real, &forged).await;
    assert_eq!(indexer.payments().await, [0; 0]);

    let indexer = Indexer { monitor: Monitor::new("test"), ..indexer };
    indexer.mend(&real, &real).await;
    assert_eq!(indexer.payments().await, [1; 40]);
}

/// The honest nodes are quick, and tell it of every handover. But only the liar has a block 1.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_indexer_takes_no_block_on_the_word_of_retired_keys() {
    let ((real, forged), own) = (real_and_forged(2_000), Chain::at_genesis());
    assert!(real.replica.oldest() > QuayHeight(1));
    let indexer = Indexer::new(&real).await;
    let honest = || {
        let away = axum::middleware::from_fn(async |call, next: axum::middleware::Next| {
            tokio::time::sleep(Duration::from_millis(20)).await;
            next.run(call).await
        });
        crate::follower::chain::serve(real.router().layer(away))
    };
    let client = real.client(&[forged.serve(), honest(), honest(), honest()]);
    let index = Some(indexer.index.clone());
    tokio::spawn(follower::follow_into(own.replica.clone(), index, client, &indexer.monitor));
    reaches(&own.replica, &real.replica).await;
    assert_eq!(indexer.payments().await, [0; 0]);
    assert_eq!(indexer.index.coverage().await.unwrap().gaps[0].first_height, 1);
}

/// As on a full disk, reads go on working. The time limit only keeps a failure from being a hang.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_index_that_takes_no_blocks_raises_its_alarm_until_it_does() {
    let (real, own) = (Chain::started(), Chain::at_genesis());
    let Indexer { index, monitor, folder } = Indexer::new(&real).await;
    let options = SqliteConnectOptions::new().filename(folder.path().join("index"));
    let mut database = options.busy_timeout(Duration::from_secs(60)).connect().await.unwrap();
    let fill = "CREATE TRIGGER no_room BEFORE INSERT ON blocks \
        BEGIN SELECT RAISE(ABORT, 'the disk is full'); END";
    database.execute(fill).await.unwrap();

    let (replica, client) = (own.replica.clone(), real.client(&[real.serve()]));
    tokio::spawn(follower::follow_into(replica.clone(), Some(index.clone()), client, &monitor));
    tokio::spawn(follower::keep_whole(index, replica, Sources::default(), monitor.clone()));
    let alarm_becomes = async |is_raised| {
        while monitor.is_raised(Alarm::IndexIncomplete) != is_raised {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let told = tokio::time::timeout(Duration::from_secs(60), alarm_becomes(true)).await;
    told.expect("its owner is not told");

    database.execute("DROP TRIGGER no_room").await.unwrap();
    reaches(&own.replica, &real.replica).await;
    alarm_becomes(false).await;
}

/// Webhooks skip a lasting gap. They may read the database again before mending does.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_outage_of_the_database_makes_no_gap_a_lasting_one() {
    let real = Chain::started();
    let Indexer { index, monitor, folder } = Indexer::new(&real).await;
    index.skip_to(real.replica.head().height()).await.unwrap();
    let gap = index.coverage().await.unwrap().gaps[0];
    let options = SqliteConnectOptions::new().filename(folder.path().join("index"));
    let mut database = options.busy_timeout(Duration::from_secs(60)).connect().await.unwrap();
    database.execute("ALTER TABLE history_gaps RENAME TO away").await.unwrap();

    let blocks = (vec![real.serve()], real.genesis.clone(), folder.path().join("replay"));
    let sources = Sources { blocks: Some(blocks), ..Sources::default() };
    let mending =
        follower::keep_whole(index.clone(), real.replica.clone(), sources, monitor.clone());
    let mending = tokio::spawn(mending);
    while !monitor.is_raised(Alarm::IndexIncomplete) {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    mending.abort();
    assert!(!index.is_lasting(gap), "a gap that was never tried would be skipped");
}
