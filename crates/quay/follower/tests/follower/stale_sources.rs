//! A follower is ready only with a block that was made after it started.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::{extract::Request, middleware::Next};
use node_runtime::Monitor;
use quay_client::wire::{Call, Read};
use quay_client::{Client, Options};
use tokio::time::{sleep, timeout};

use crate::follower::chain::{Chain, serve};
use crate::follower::following::reaches;

const HOUR_MS: i64 = 3_600_000;

/// An empty follower that has all the blocks of `source`, which it lists `times` over.
async fn follow(source: &Arc<Chain>, times: usize) -> (Arc<Chain>, Monitor) {
    let (follower, monitor) = (Chain::at_genesis(), Monitor::new("test"));
    let client = source.client(&Vec::from_iter((0..times).map(|_| source.serve())));
    tokio::spawn(follower::follow(follower.replica.clone(), client, &monitor));
    reaches(&follower.replica, &source.replica).await;
    (follower, monitor)
}

async fn gets_ready(source: &Chain, age_ms: i64, monitor: &Monitor) -> bool {
    let growing = async {
        while !monitor.is_ready() {
            source.grow_dated(age_ms, Vec::new());
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(Duration::from_secs(60), growing).await.is_ok()
}

#[tokio::test]
async fn a_follower_whose_only_source_is_cut_off_is_not_ready_whatever_the_clocks_say() {
    for age_ms in [0, -HOUR_MS] {
        let source = Chain::started();
        source.grow_dated(age_ms, Vec::new());
        let (_follower, monitor) = follow(&source, 1).await;
        sleep(Duration::from_millis(500)).await;
        assert!(!monitor.is_ready(), "it is ready with no block since its start");
        assert!(gets_ready(&source, age_ms, &monitor).await);
    }
}

#[tokio::test]
async fn nor_if_its_source_hands_out_old_blocks_one_by_one() {
    let source = Chain::started();
    let (follower, monitor) = follow(&source, 1).await;
    // For longer than it takes to poll the nodes.
    for _ in 0..20 {
        source.grow_dated(60_000, Vec::new());
        reaches(&follower.replica, &source.replica).await;
        sleep(Duration::from_millis(100)).await;
        assert!(!monitor.is_ready(), "it is ready with no block since its start");
    }
    assert!(gets_ready(&source, 0, &monitor).await);
}

#[tokio::test]
async fn a_follower_whose_clock_is_an_hour_fast_goes_by_a_quorum_of_nodes() {
    let source = Chain::started();
    let (_follower, monitor) = follow(&source, 3).await;
    assert!(gets_ready(&source, HOUR_MS, &monitor).await);
}

#[tokio::test]
async fn an_operator_needs_no_new_block_only_if_every_sequencer_answers() {
    for (up, is_ready) in [(4, true), (3, false)] {
        let (source, follower, monitor) =
            (Chain::started(), Chain::at_genesis(), Monitor::new("test"));
        let url = |seat| if seat < up { source.serve() } else { serve(axum::Router::new()) };
        let options = Options { follows_seats: true, ..Options::default() };
        let network = source.replica.network().clone();
        let client = Client::with_options(network, (0..4).map(url), options).unwrap();
        tokio::spawn(follower::follow(follower.replica.clone(), client, &monitor));
        reaches(&follower.replica, &source.replica).await;
        for _ in 0..if is_ready { 600 } else { 15 } {
            if !monitor.is_ready() {
                sleep(Duration::from_millis(100)).await;
            }
        }
        assert_eq!(monitor.is_ready(), is_ready);
    }
}

/// Three relays of the four that it lists lie. The honest one is a second away, or down.
#[tokio::test]
async fn liars_that_answer_first_do_not_outvote_one_honest_node() {
    let honest = Chain::started();
    (0..100).for_each(|_| honest.grow_dated(60_000, Vec::new()));
    let far = axum::middleware::from_fn(async |call: Request, next: Next| {
        sleep(Duration::from_secs(1)).await;
        next.run(call).await
    });
    for fourth in [honest.router().layer(far), axum::Router::new()] {
        let (liar, follower, monitor) =
            (Chain::started(), Chain::at_genesis(), Monitor::new("test"));
        let client = honest.client(&[liar.serve(), liar.serve(), liar.serve(), serve(fourth)]);
        tokio::spawn(follower::follow(follower.replica.clone(), client, &monitor));
        for _ in 0..25 {
            let old = honest.replica.runs_after(liar.replica.head().height(), 1).unwrap();
            liar.replica.confirm(old).unwrap();
            sleep(Duration::from_millis(100)).await;
            let (is_ready, height) = (monitor.is_ready(), follower.replica.head().height());
            assert!(!is_ready || height.0 == 101, "it is ready at block {height} of 101");
        }
    }
}

async fn until_ready_is(is_ready: bool, monitor: &Monitor) {
    let waiting = async {
        while monitor.is_ready() != is_ready {
            sleep(Duration::from_millis(20)).await;
        }
    };
    let ended = timeout(Duration::from_secs(60), waiting).await;
    assert!(ended.is_ok(), "it never came to say ready: {is_ready}");
}

/// Blocks come late, and reads wait behind them, so nothing tells it of a newer block.
#[tokio::test]
async fn a_follower_whose_only_link_is_slower_than_quay_is_not_ready() {
    let (source, follower, monitor) = (Chain::started(), Chain::started(), Monitor::new("test"));
    let is_clogged = Arc::new(AtomicBool::new(false));
    let clogged = is_clogged.clone();
    let link = axum::middleware::from_fn(move |call: Request, next: Next| {
        let clogged = clogged.clone();
        async move {
            while call.uri().path() == Read::PATH && clogged.load(Relaxed) {
                sleep(Duration::from_millis(20)).await;
            }
            next.run(call).await
        }
    });
    let client = source.client(&[(); 3].map(|()| serve(source.router().layer(link.clone()))));
    tokio::spawn(follower::follow(follower.replica.clone(), client, &monitor));
    assert!(gets_ready(&source, HOUR_MS, &monitor).await, "old dates alone keep it waiting");

    is_clogged.store(true, Relaxed);
    tokio::time::pause();
    tokio::time::advance(node_runtime::OUTAGE_MAX + Duration::from_secs(1)).await;
    tokio::time::resume();
    source.grow_dated(HOUR_MS, Vec::new());
    until_ready_is(false, &monitor).await;

    is_clogged.store(false, Relaxed);
    until_ready_is(true, &monitor).await;
}
