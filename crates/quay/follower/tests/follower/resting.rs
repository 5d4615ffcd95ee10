//! Following a Quay that rests.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::extract::Request;
use axum::middleware::{Next, from_fn};
use node_runtime::Monitor;
use quay_client::Client;
use quay_client::wire::{Call, Read};
use quay_state::{Genesis, QuayHeight, Rules};
use tokio::time::sleep;

use crate::follower::chain::{Chain, serve};
use crate::follower::following::reaches;

/// A chain with the shipped turns, and this many empty blocks.
fn chain(blocks: usize) -> Arc<Chain> {
    let chain = Chain::founded(Default::default(), |genesis| {
        let rules = Rules { turn_ms: 30_000, ..genesis.state().unwrap().rules().clone() };
        Genesis::new(rules, &genesis.state().unwrap())
    });
    (0..blocks).for_each(|_| drop(chain.grow(Vec::new())));
    chain
}

/// Its URL, and how many reads it has been asked for.
fn serve_counting_checks(chain: &Arc<Chain>) -> (String, Arc<AtomicUsize>) {
    let reads = Arc::new(AtomicUsize::new(0));
    let counted = reads.clone();
    let count = from_fn(move |request: Request, next: Next| {
        counted.fetch_add((request.uri().path() == Read::PATH).into(), Ordering::Relaxed);
        next.run(request)
    });
    (serve(chain.router().layer(count)), reads)
}

async fn until_it_rests(client: &Client) {
    while !client.is_quay_resting() {
        sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn a_follower_seldom_calls_while_quay_rests_and_never_takes_a_halt_for_a_rest() {
    let leader = chain(12);
    let (url, calls) = serve_counting_checks(&leader);
    let client = leader.client(&[url]);
    let mut blocks = client.blocks(QuayHeight::GENESIS);
    while blocks.next().await.unwrap().evidence.height < leader.replica.head().height() {}
    until_it_rests(&client).await;
    let before = calls.load(Ordering::Relaxed);
    sleep(Duration::from_secs(5)).await;
    assert!(calls.load(Ordering::Relaxed) - before <= 3);

    sleep(Duration::from_secs(16)).await;
    assert!(!client.is_quay_resting());
}

/// A coordinator waits only a second for a signer that lags, and then strikes it.
#[tokio::test]
async fn a_follower_checks_its_source_at_the_usual_pace_once_a_caller_names_a_later_block() {
    let (leader, follower) = (chain(12), chain(0));
    let (url, checks) = serve_counting_checks(&leader);
    let client = Client::preferring_first(leader.replica.network().clone(), vec![url; 4]).unwrap();
    tokio::spawn(follower::follow(follower.replica.clone(), client.clone(), &Monitor::new("test")));
    reaches(&follower.replica, &leader.replica).await;
    until_it_rests(&client).await;

    let (caller, next) =
        (follower.client(&[follower.serve()]), leader.replica.head().height().next());
    caller.raise_floor(next);
    let before = checks.load(Ordering::Relaxed);
    let _it_is_behind = tokio::time::timeout(Duration::from_secs(2), caller.head()).await;
    assert!(checks.load(Ordering::Relaxed) - before >= 4);
}
