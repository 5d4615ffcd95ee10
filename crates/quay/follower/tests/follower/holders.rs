//! An operator's follower gets blocks from whoever still holds them, and keeps what it fetched.

use std::sync::Arc;

use axum::{Router, routing::post};
use node_runtime::Monitor;
use quay_client::wire::{self, Call, Follow};
use quay_state::QuayHeight;

use crate::follower::chain::{Chain, serve};
use crate::follower::following::reaches;

fn follow(follower: &Chain, sequencers: &[String], others: Vec<String>) {
    let sources = (follower.client(sequencers), Arc::new(move |_: &_| others.clone()) as _);
    let monitor = Monitor::new("test");
    tokio::spawn(follower::follow_sharing(follower.replica.clone(), None, sources, &monitor));
}

/// A copy that has pruned its first blocks, and one that holds them all.
fn pruned_and_whole() -> [Arc<Chain>; 2] {
    let (pruned, whole) = (Chain::keeping(2_000), Chain::started());
    pruned.grow(Vec::new());
    for nonce in 0..48 {
        whole.replica.confirm(vec![pruned.grow(vec![pruned.pay(nonce, 1)])]).unwrap();
    }
    assert!(pruned.replica.oldest() > QuayHeight(2));
    [pruned, whole]
}

/// Whether a follower that has the first block gets the rest by blocks.
async fn needs_no_snapshot(pruned: &Chain, sequencers: &[String], others: Vec<String>) -> bool {
    let follower = Chain::started();
    follow(&follower, sequencers, others);
    reaches(&follower.replica, &pruned.replica).await;
    follower.replica.oldest() == QuayHeight(1)
}

#[tokio::test]
async fn blocks_that_the_sequencers_lack_come_from_an_operator_though_another_lies() {
    let [pruned, whole] = pruned_and_whole();
    let forger = Chain::started();
    let mut forged = forger.grow(vec![forger.pay(0, 99)]);
    forged.certificate = pruned.replica.head().certified().unwrap().certificate;
    let frame = wire::frames(&[forged]);
    let liar =
        Router::new().route(Follow::PATH, post(async || frame)).fallback_service(pruned.router());
    let (sequencers, liar) = ([pruned.serve()], serve(liar));
    assert!(!needs_no_snapshot(&pruned, &sequencers, vec![liar.clone()]).await, "the control");
    let others = vec![liar, Chain::started().serve(), pruned.serve(), whole.serve()];
    assert!(needs_no_snapshot(&pruned, &sequencers, others).await, "it took a snapshot");
}

/// Three of four are enough to say that the blocks are pruned, and the fourth is asked last.
#[tokio::test]
async fn or_from_the_one_sequencer_that_has_them() {
    let [pruned, whole] = pruned_and_whole();
    let sequencers = [pruned.serve(), pruned.serve(), pruned.serve(), whole.serve()];
    let options = quay_client::Options { first_choices: 3, ..Default::default() };
    let follower = Chain::started();
    let network = follower.replica.network().clone();
    let client = quay_client::Client::with_options(network, sequencers, options).unwrap();
    let (sources, monitor) = ((client, Arc::new(|_: &_| Vec::new()) as _), Monitor::new("test"));
    tokio::spawn(follower::follow_sharing(follower.replica.clone(), None, sources, &monitor));
    reaches(&follower.replica, &pruned.replica).await;
    assert_eq!(follower.replica.oldest(), QuayHeight(1), "it took a snapshot");
}

/// It takes the second block only after it has dealt with the first.
#[tokio::test]
async fn what_it_catches_up_on_is_flushed_at_once() {
    let leader = Chain::started();
    let follower = Chain::at_genesis();
    follow(&follower, &[leader.serve()], Vec::new());
    reaches(&follower.replica, &leader.replica).await;
    leader.grow(Vec::new());
    reaches(&follower.replica, &leader.replica).await;
    assert!(follower.replica.durable_height() >= QuayHeight(1));
}
