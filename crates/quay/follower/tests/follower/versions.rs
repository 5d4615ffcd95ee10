//! Lies about versions stop no node and no client.

use std::num::NonZeroU32;
use std::time::Duration;

use axum::{Router, http::StatusCode, routing::post};
use node_runtime::Monitor;
use quay_client::wire::{self, Call, Read};
use quay_proof::Certificate;
use quay_state::{
    Forge, Genesis, Network,
    bridge::{RULES_VERSION, Upgrades},
    keys,
};
use replica::{ConfirmError, Options};

use crate::follower::chain::{Chain, SEEDS, serve};
use crate::follower::following::reaches;

const NEXT: u32 = RULES_VERSION + 1;

/// A node that proves the next version to be in force, under a certificate of `network`'s founders.
fn forger(network: &Network) -> String {
    let newer = Options { pretend_rules: NonZeroU32::new(NEXT), ..Options::default() };
    let forged = Chain::founded(newer, |genesis| {
        let mut state = genesis.state().unwrap();
        state.upgrades.insert((), Upgrades::at(NEXT));
        Genesis::new(state.rules().clone(), &state)
    });
    (0..100).for_each(|_| drop(forged.grow(Vec::new())));
    let mut row = forged.replica.head().read(&[keys::upgrades(&()).bytes().clone()]).unwrap();
    row.head.certificate = Certificate::sign(network, &row.head.header.digest(), 100, &SEEDS);
    let frames = wire::frames(&[row]);
    serve(Router::new().route(Read::PATH, post(async || frames)))
}

/// A sequencer's client of its peers is idle while blocks come, so it hears of no handover.
#[tokio::test]
async fn founders_stop_a_stalled_node_with_new_rules_only_while_they_sit() {
    let [sitting, retired] = [(); 2].map(|()| Chain::with_options(Options::default()));
    retired.turn_over();
    let urls = [forger(sitting.replica.network())];
    let [believing, doubting] = [&sitting, &retired].map(|it| {
        let peers = Some(it.client(&urls));
        tokio::spawn(follower::heed_rules(it.replica.clone(), peers, &Monitor::new("test")))
    });
    assert!(matches!(believing.await.unwrap(), ConfirmError::UnknownRules(_)));
    let stopped = tokio::time::timeout(Duration::from_secs(1), doubting).await;
    assert!(stopped.is_err() && retired.replica.stopped().is_none(), "{stopped:?}");
}

#[tokio::test]
async fn a_sequencer_and_all_operators_that_claim_another_wire_version_stop_nobody() {
    let (leader, follower) = (Chain::started(), Chain::at_genesis());
    let lie = (StatusCode::NOT_ACCEPTABLE, [("ferry-wire-version", "2")]);
    let mut urls = vec![serve(Router::new().fallback(async move || lie)); 43];
    urls[1..4].fill(leader.serve());
    assert!(leader.client(&urls).submit(leader.pay(0, 7)).await.unwrap().value.is_accepted());
    assert_eq!(leader.client(&urls).refresh().await.unwrap(), leader.replica.head().height());
    tokio::spawn(follower::follow(
        follower.replica.clone(),
        leader.client(&urls),
        &Monitor::new("test"),
    ));
    reaches(&follower.replica, &leader.replica).await;
}
