//! What everyone is told after the shallowest reorg that stops a bridge.

use bitcoin::Amount;
use harness::bridge::{Blueprint, OPERATOR, SEQUENCER, WATCHER};
use harness::quay::RELAY;
use keel_client::Reorg;

use super::resuming::has_stopped;
use super::users::{COUNT, Users};
use crate::operating::doctor::{doctor, failures};
use crate::operating::site::{Site, first, until};
use crate::operating::status::until_concern;

#[tokio::test(flavor = "multi_thread")]
async fn every_role_doctor_and_status_show_a_reorg_of_just_6() {
    let (usual, locked) = (Blueprint::new(4, 2, 1, 4_000), Amount::from_int_btc(100));
    let site = Site::found(Blueprint { wallets: COUNT, locked, ..usual }).await;
    site.start().await;
    let users = Users::of(&site.bridge);
    users.mine(8).await;
    let drop = vec![users.deposit(&[0]).await[0].2];
    users.mine(6).await;
    site.bridge.controls.reorg(&Reorg { depth: 6, drop, ..Reorg::default() }).await.unwrap();

    for role in [SEQUENCER, OPERATOR, RELAY, WATCHER] {
        site.until_raised(first(role), "deep_reorg").await;
    }
    let look = async || failures(&mut doctor(&site.config(first(SEQUENCER)))).await;
    until(look, |failed| failed == &["keelchain", "health"]).await;
    until_concern(&site, "status", "operator 1 raises deep_reorg").await;
    until_concern(&site, "status", "lacks a block that Quay took as buried").await;
    until(async || has_stopped(&users).await, |has_stopped| *has_stopped).await;
}
