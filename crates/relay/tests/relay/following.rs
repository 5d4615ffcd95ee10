//! The follower catches up by blocks or by snapshot, and stops at what must never be confirmed.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::Router;
use axum::routing::post;
use ledger::{Digest, Height};
use node::Monitor;
use quay_client::wire::{self, Call, Follow, Snapshot, SnapshotPart};
use replica::Replica;

use crate::chain::{Chain, serve};

pub async fn reaches(follower: &Replica, leader: &Replica) {
    let goal = leader.head().certified();
    follower.watch().wait_for(|head| head.certified() == goal).await.unwrap();
}

fn pruned_chain() -> Arc<Chain> {
    let chain = Chain::keeping(2_000);
    (0..50).for_each(|nonce| drop(chain.grow(vec![chain.pay(nonce, 1)])));
    assert!(chain.replica.oldest() > Height(1));
    chain
}

#[tokio::test]
async fn a_follower_far_behind_syncs_the_state_and_then_follows_blocks() {
    let (leader, follower, monitor) = (pruned_chain(), Chain::at_genesis(), Monitor::new("test"));
    let following =
        relay::follow(follower.replica.clone(), leader.client(&[leader.serve()]), &monitor);
    assert!(!monitor.is_ready());
    tokio::spawn(following);

    reaches(&follower.replica, &leader.replica).await;
    leader.grow(vec![leader.pay(100, 1)]);
    reaches(&follower.replica, &leader.replica).await;
    // The replica shows a head a moment before the follower hears of it, but never two.
    leader.grow(vec![leader.pay(101, 1)]);
    reaches(&follower.replica, &leader.replica).await;
    assert!(monitor.is_ready());
    assert_eq!(follower.replica.oldest(), Height(51));
}

#[tokio::test]
async fn a_false_snapshot_is_thrown_away() {
    let (leader, follower) = (pruned_chain(), Chain::at_genesis());
    let head = leader.replica.snapshot().unwrap();
    let mut chunk = leader.replica.snapshot_chunk(head.header.height, None).unwrap();
    chunk.entries.pop();
    let lie = wire::frames(&[SnapshotPart::Head(Box::new(head)), SnapshotPart::Chunk(chunk)]);
    let was_told = Arc::new(AtomicBool::new(false));
    let told = was_told.clone();
    let honest = leader.router();
    let lies_once = axum::middleware::from_fn(
        move |call: axum::extract::Request, next: axum::middleware::Next| {
            let lie = (call.uri().path() == Snapshot::PATH && !told.swap(true, Ordering::Relaxed))
                .then(|| lie.clone());
            async move {
                match lie {
                    Some(lie) => axum::response::Response::new(lie.into()),
                    None => next.run(call).await,
                }
            }
        },
    );
    let client = leader.client(&[serve(honest.layer(lies_once))]);
    tokio::spawn(relay::follow(follower.replica.clone(), client, &Monitor::new("test")));

    reaches(&follower.replica, &leader.replica).await;
    assert!(was_told.load(Ordering::Relaxed));
    assert!(follower.replica.head().state().entries().eq(leader.replica.head().state().entries()));
}

#[tokio::test]
async fn a_certified_invalid_block_stops_the_follower_with_an_alarm() {
    let (leader, follower, monitor) = (Chain::started(), Chain::started(), Monitor::new("test"));
    let mut block = leader.propose(Vec::new());
    block.header.state_root = Digest([1; 32]);
    let frame = wire::frames(&[leader.certify(block)]);
    let captured =
        Router::new().route(Follow::PATH, post(async || frame)).fallback_service(leader.router());

    relay::follow(follower.replica.clone(), leader.client(&[serve(captured)]), &monitor).await;
    assert!(monitor.health().alarms.contains_key("quay_invalid_block") && !monitor.is_ready());
    assert_eq!(follower.replica.head().height(), Height(1));
}

#[tokio::test]
async fn a_follower_that_hashes_rarely_alarms_at_a_false_root_though_no_block_follows() {
    let options = replica::Options { flush: replica::Flush::Rarely, ..Default::default() };
    let (leader, follower) = (Chain::started(), Chain::with_options(options));
    follower.grow(Vec::new());
    let mut block = leader.propose(Vec::new());
    block.header.state_root = Digest([1; 32]);
    follower.replica.confirm(vec![leader.certify(block)]).unwrap();

    let monitor = Monitor::new("test");
    relay::follow(follower.replica.clone(), leader.client(&[leader.serve()]), &monitor).await;
    assert!(monitor.health().alarms.contains_key("quay_invalid_block") && !monitor.is_ready());
}

#[tokio::test]
async fn a_fork_between_two_nodes_stops_the_follower_with_an_alarm() {
    let (one, other, follower) = (Chain::started(), Chain::started(), Chain::started());
    one.grow(vec![one.pay(1, 50)]);
    other.grow(vec![one.pay(1, 60)]);
    let monitor = Monitor::new("test");

    relay::follow(follower.replica.clone(), one.client(&[one.serve(), other.serve()]), &monitor)
        .await;
    assert!(monitor.health().alarms.contains_key("quay_forked") && !monitor.is_ready());
}

#[test]
fn the_example_configuration_loads() {
    let example = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../config/relay.toml");
    assert!(relay::Config::load(&example).unwrap().data_dir.ends_with("config/data"));
}
